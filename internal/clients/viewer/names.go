package viewer

import (
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// publishers is what relays have said of who is publishing.
type publishers struct {
	// The names of the timeline before are kept for its last frame, which may still be held back.
	names, before control.Names
	contested     uint32 // the timeline that has a rival, or zero
	unknown       bool   // the relay cannot tell whether its timeline has

	shown         uint32 // the last timeline that a frame was known to be of
	announceUntil units.Instant
}

// announceFor is how long a change of publisher is news.
const announceFor = 10 * time.Second

func (p *publishers) delivered(now units.Instant, timeline uint32) {
	if timeline == 0 {
		return
	}
	if p.shown != 0 && p.shown != timeline {
		p.announceUntil = now.Add(announceFor)
	}
	p.shown = timeline
}

func (p *publishers) hearNames(body []byte) {
	names, err := control.ParseNames(body)
	if err != nil {
		return
	}
	if names.Timeline != p.names.Timeline {
		p.before = p.names
	}
	p.names = names
}

// hearPong takes the newest from the active relay.
func (p *publishers) hearPong(message []byte) {
	pong, _ := control.ParseVideoPong(message)
	if pong.HasClock {
		p.unknown = pong.ContestedUnknown
	}
	if pong.Contested {
		p.contested = pong.Timeline
	} else if pong.HasClock || pong.Timeline != p.contested {
		p.contested = 0
	}
}

func (p *publishers) of(timeline uint32) control.Names {
	for _, names := range [...]control.Names{p.names, p.before} {
		if names.Timeline == timeline {
			return names
		}
	}
	return control.Names{}
}

// rival returns who is sending beside a timeline's publisher.
func (p *publishers) rival(timeline uint32) media.Rival {
	if timeline == 0 || timeline != p.contested {
		return media.Rival{Unknown: p.unknown}
	}
	return media.Rival{Sending: true, Name: p.of(timeline).Rival}
}

// Notice says in one line that the publisher has just changed, or that there is a second, or else nothing.
func (s Stats) Notice() (notice string) {
	switch {
	case s.Replaced: // the same one may have started again, and nothing tells that from another with its token
		notice = "New stream from " + quotedOr(s.Origin.Name, "an unknown publisher") + "."
	case s.Rival.Sending && s.Origin.Name != "":
		notice = "Showing " + strconv.Quote(s.Origin.Name) + "."
	}
	if s.Rival.Sending {
		notice += " " + quotedOr(s.Rival.Name, "Another publisher") + " is also sending as this camera."
	}
	if s.GraceRefused {
		notice += " " + NoDelay
	}
	return strings.TrimPrefix(notice, " ")
}

// NoDelay is said to a viewer whose relay will not grant what it asked.
const NoDelay = "This relay allows no delayed picture. Its operator can set --max-delay."

func quotedOr(name, nameless string) string {
	if name == "" {
		return nameless
	}
	return strconv.Quote(name)
}
