package viewer

import (
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// publishers is what relays have said of who is publishing.
type publishers struct {
	// The names of the timeline before are kept for its last frame, which may still be held back.
	names, before control.Names
	contested     uint32 // the timeline that has a rival, or zero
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
	if pong, _ := control.ParseVideoPong(message); pong.Contested {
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
		return media.Rival{}
	}
	return media.Rival{Sending: true, Name: p.of(timeline).Rival}
}
