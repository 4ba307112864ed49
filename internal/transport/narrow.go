package transport

import (
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// A path may pass a handshake and silently lose every packet of a keyframe. That none is
// large proves nothing, since a healthy camera may send none. So a viewer that has no picture
// asks for its checks to be answered twice: at full size, and then as usual.

const (
	// attrFull asks for that in a check. In an answer it says that the large one went first.
	// attrFiller makes up the size. Other agents ignore both.
	attrFull, attrFiller stun.AttrType = 0xC5C1, 0xC5C2
	// fullSize is about a packet of video, and what any IPv6 path must carry.
	fullSize = 1232
	// darkAfter outlasts most failovers, whose keyframes need the room.
	darkAfter = time.Second
	// A path is narrow once narrowAfter large answers in a row are missing. Were half
	// of all packets lost by chance, that would be once in 60,000 trials.
	narrowAfter = 10
	trialEvery  = 200 * time.Millisecond
	// wideFor is how long a large datagram vouches for its path.
	wideFor = 10 * time.Second
)

// trial is a dialled session's part in that.
type trial struct {
	openedAt, wideAt units.Instant
	missing          int
}

var filler [fullSize]byte

// Pictured says that the viewer has been given a frame. Only the loop may call it.
func (e *Endpoint) Pictured() { e.picturedAt = e.now }

// doubtsPath returns from when a session's checks ask for large answers.
func (e *Endpoint) doubtsPath(p *peer) units.Instant {
	c := p.caller
	if c == nil || c.request.Role != session.Watch || e.config.Upgrade == nil || p.state != open || p.path.link != c.socket {
		return units.Never
	}
	from := max(c.openedAt, e.picturedAt).Add(darkAfter)
	// A standby that tries UDP again must know before it is needed. And a keyframe that just fits does not end a trial.
	if e.narrow || c.missing > 0 {
		from = c.openedAt
	}
	if c.wideAt != 0 {
		from = max(from, c.wideAt.Add(wideFor))
	}
	return from
}

// trialDue returns when the next such check should go. One that is unanswered is repeated like any other.
func (e *Endpoint) trialDue(p *peer) units.Instant {
	c := p.caller
	if p.heard < c.checked {
		return units.Never
	}
	return max(e.doubtsPath(p), c.checked.Add(c.lag.Spacing(trialEvery)))
}

// answerInFull sends the large answer to a check that asks for one, and reports whether it did.
func (e *Endpoint) answerInFull(path *path, check *stun.Message, answer []stun.Setter) bool {
	p := path.peer
	if !check.Contains(attrFull) || path != p.path || !path.proved || e.now.Sub(p.filledAt) < trialEvery*3/4 {
		return false
	}
	signature := stun.NewShortTermIntegrity(p.local.Password)
	if e.reply.Build(append(answer, stun.RawAttribute{Type: attrFiller}, signature, stun.Fingerprint)...) != nil {
		return false
	}
	p.filledAt = e.now
	e.writeSTUN(path, append(answer, stun.RawAttribute{Type: attrFiller, Value: filler[len(e.reply.Raw):]}, signature, stun.Fingerprint)...)
	return true
}

// noteSize takes any datagram on a path.
func (e *Endpoint) noteSize(path *path, size int) {
	if size < fullSize || path == nil {
		return
	}
	if c := path.peer.caller; c != nil && path.link == c.socket {
		c.wideAt, c.missing, e.narrow = e.now, 0, false
	}
}

// missFull takes a small answer that has come without the large one, and ends a session whose path is narrow.
func (e *Endpoint) missFull(p *peer) {
	c := p.caller
	if e.now < e.doubtsPath(p) || c.lag.Spacing(0) != 0 { // a full queue, too, has room only for small packets
		return
	}
	if c.missing++; c.missing >= narrowAfter {
		e.fallback, e.narrow = fallback{blocked: e.now}, true
		e.end(p, session.Refusal{Reason: session.Unreachable, Detail: "the path loses large UDP packets; is its MTU too small?"})
	}
}
