package control

import (
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Describe has a Pong say whose video its session carries.
func (p *Pong) Describe(now units.Instant, camera *media.Camera) {
	rival := camera.Rival(now)
	p.Timeline, p.Basis, p.Contested, p.ContestedUnknown = camera.Timeline, camera.Basis, rival.Sending, rival.Unknown
}

// HeldAfter is the least wait in a relay that a viewer could take for a queue on its own way.
const HeldAfter = 15 * time.Millisecond

// The bits of a Pong's hasClock. All are zero if it has none, since older readers only compare the byte with that.
const (
	clockBit = 1 << iota
	captureBit
	playbackBit
	contestedBit
	heldBit
	contestedUnknownBit
	quietBit
)

func (p Pong) clockFlags() byte {
	if !p.HasClock {
		return 0
	}
	return clockBit | captureBit*flag(p.Basis == media.FromCapture) | playbackBit*flag(p.Basis == media.FromPlayback) |
		contestedBit*flag(p.Contested) | heldBit*flag(p.Held) | contestedUnknownBit*flag(p.ContestedUnknown) | quietBit*flag(p.Quiet)
}

func (p *Pong) setClockFlags(flags byte) {
	p.HasClock, p.Contested, p.Held = flags != 0, flags&contestedBit != 0, flags&heldBit != 0
	p.ContestedUnknown, p.Quiet = flags&contestedUnknownBit != 0, flags&quietBit != 0
	switch flags & (captureBit | playbackBit) {
	case captureBit:
		p.Basis = media.FromCapture
	case playbackBit:
		p.Basis = media.FromPlayback
	}
}

// ParseVideoPong is ParsePong for an end that is sent video. It takes the whole message, whose SSRC is the Timeline.
func ParseVideoPong(message []byte) (Pong, error) {
	_, body, _ := Parse(message)
	pong, err := ParsePong(body)
	if ssrc := word(message, 1); err == nil && ssrc != noSSRC {
		pong.Timeline = ssrc
	}
	return pong, err
}

// Names goes with the video, from a relay. It has the names in the tokens of a timeline's
// publisher, and of another that is sending under the camera's name.
type Names struct {
	Timeline         uint32
	Publisher, Rival string
}

// NamesOf returns a camera's Names, which are zero if it has none to tell.
func NamesOf(now units.Instant, camera *media.Camera) Names {
	rival := camera.Rival(now).Name
	if camera.Publisher == "" && rival == "" {
		return Names{}
	}
	return Names{camera.Timeline, camera.Publisher, rival}
}

// namesSize is that of the timeline and the two lengths.
const namesSize = 6

// Append appends the message to b. It is not JSON, whose escapes could make it too large for a packet.
func (n Names) Append(b []byte) []byte {
	publisher, rival := shorten(n.Publisher), shorten(n.Rival)
	size := namesSize + len(publisher) + len(rival)
	padding := -size & 3
	b = appendWords(appendHeader(b, KindNames, size+padding), n.Timeline)
	b = append(b, byte(len(publisher)), byte(len(rival)))
	return append(append(append(b, publisher...), rival...), make([]byte, padding)...)
}

// ParseNames reads the body of a KindNames message.
func ParseNames(body []byte) (Names, error) {
	if len(body) < namesSize || len(body) < namesSize+int(body[4])+int(body[5]) {
		return Names{}, ErrMalformed
	}
	text := body[namesSize:]
	return Names{word(body, 0), string(text[:body[4]]), string(text[body[4]:][:body[5]])}, nil
}

// shorten cuts a name to media.MaxName, and shows that it has.
func shorten(name string) string {
	const mark = "…"
	if len(name) <= media.MaxName {
		return name
	}
	return strings.ToValidUTF8(name[:media.MaxName-len(mark)], "") + mark
}

// follow takes the timeline of a Pong that tells the time. A bound on one clock says nothing of another, however alike they read.
func (k *Timekeeper) follow(now units.Instant, pong Pong) {
	if k.Known() && k.Timeline != 0 && pong.Timeline != 0 && pong.Timeline != k.Timeline {
		k.retired, k.retiredAt = k.Latest(now), now
		k.forget()
	}
	k.Timeline, k.Basis = pong.Timeline, pong.Basis
}

// Alike is how near two clocks must read for a frame of one to be taken for the other's. It is more than a lease's worth of video.
// For a delayed picture its grace comes on top, since frames may be that much older.
const Alike = 4 * time.Second

// Retired reports whether a frame stamped t may be a straggler of the timeline before.
func (k *Timekeeper) Retired(now units.Instant, t media.Timestamp) bool {
	before := k.retired.Sub(t)
	return k.retiredAt != 0 && now.Sub(k.retiredAt) < Alike && before >= 0 && before < Alike+k.Grace
}
