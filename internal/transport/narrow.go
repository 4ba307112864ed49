package transport

import (
	"encoding/binary"
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// A path may pass a handshake and silently lose every packet of a keyframe. That none is
// large proves nothing, since a healthy camera may send none. So a viewer that has no picture
// asks for its checks to be answered twice: at full size, and then as usual.
//
// A full queue or a policer, too, has room only for small packets. So in the last check of a trial it
// also asks for as many bytes in small pieces. Only a path that minds the size brings all those.

const (
	// attrFull asks for that in a check, and gives the least size. In an answer it gives the size of the large one that went first.
	// attrFiller makes up the size, and attrPieces asks for the pieces. Other agents ignore all three.
	attrFull, attrFiller, attrPieces stun.AttrType = 0xC5C1, 0xC5C2, 0xC5C3
	// fullSize is what any IPv6 path must carry. An answer is larger if the session's packets have been.
	fullSize = 1232
	// pieceSize passes wherever a handshake has.
	pieceSize = 360
	// darkAfter outlasts most failovers, whose keyframes need the room.
	darkAfter = time.Second
	// A path is narrow once narrowAfter large answers in a row are missing. Were half
	// of all packets lost by chance, that would be once in 60,000 trials.
	narrowAfter = 10
	trialEvery  = 200 * time.Millisecond
	// mostFills is how many large answers a path is sent on one proof. The next is asked for half-way.
	mostFills = 12
	// wideFor is how long a large datagram vouches for its path.
	wideFor = 10 * time.Second
)

// trial is a dialled session's part in that.
type trial struct {
	openedAt, wideAt units.Instant
	toldAt           units.Instant // when the relay last said how large its packets are
	largest          int           // by that, or by what has come
	missing          int
	piecesOf         [stun.TransactionIDSize]byte
	pieces           int // bytes of them
}

var filler [link.MaxDatagram]byte

// inWords rounds a size up, as STUN must. No usual MTU lies between the two.
func inWords(size int) int { return min((size+3)&^3, link.MaxDatagram) }

func fullOf(size int) stun.RawAttribute {
	return stun.RawAttribute{Type: attrFull, Value: binary.BigEndian.AppendUint16(nil, uint16(size))}
}

func sizeIn(m *stun.Message) int {
	if value, _ := m.Get(attrFull); len(value) == 2 {
		return inWords(int(binary.BigEndian.Uint16(value)))
	}
	return 0
}

// mustPass returns the size that vouches for a path. A standby has had no video, and goes by the session that was lost.
func (d *dialler) mustPass(c *caller) int { return max(fullSize, c.largest, d.lostSize) }

// Pictured says that the viewer has been given a frame. Only the loop may call it.
func (d *dialler) Pictured() { d.picturedAt = d.engine.now }

// doubtsPath returns from when a session's checks ask for large answers.
func (d *dialler) doubtsPath(p *peer) units.Instant {
	c := p.caller
	if c == nil || c.request.Role != session.Watch || d.config.Upgrade == nil || p.state == closed || p.path == nil || p.path.Link != c.socket {
		return units.Never
	}
	began := max(c.answered, c.openedAt) // a path may lose the handshake too
	from := max(began, d.picturedAt).Add(darkAfter)
	// A standby that tries UDP again must know before it is needed. And a keyframe that just fits does not end a trial.
	if d.lostSize != 0 && p.state == open || c.missing > 0 {
		from = began
	}
	if c.wideAt != 0 && c.largest >= d.lostSize {
		from = max(from, min(c.wideAt, c.toldAt).Add(wideFor)) // larger packets than have come may have been sent
	}
	return from
}

// trialDue returns when the next such check should go. One that is unanswered is repeated like any other.
func (d *dialler) trialDue(p *peer) units.Instant {
	c := p.caller
	if p.heard < c.checked {
		return units.Never
	}
	return max(d.doubtsPath(p), c.checked.Add(c.lag.Spacing(trialEvery)))
}

// askInFull adds to a check what a trial needs, if there is one.
func (d *dialler) askInFull(p *peer, check []stun.Setter) []stun.Setter {
	if d.engine.now < d.doubtsPath(p) {
		return check
	}
	if p.caller.missing >= narrowAfter-1 {
		check = append(check, stun.RawAttribute{Type: attrPieces})
	}
	return append(check, fullOf(d.mustPass(p.caller)))
}

// answerInFullIfThere is answerInFull for as long as the far end shows that it is still on the path. Anybody
// who once was there could otherwise forge checks from it, and have fifty times their size sent to whoever is there now.
func (e *engine) answerInFullIfThere(path *path, check *stun.Message, answer []stun.Setter) []stun.Setter {
	if path.fills >= mostFills/2 && check.Contains(attrFull) && e.now.Sub(path.checked) >= trialEvery*3/4 {
		e.check(path)
	}
	if path.fills >= mostFills {
		return answer
	}
	small := e.answerInFull(path, check, answer)
	if len(small) > len(answer) {
		path.fills++
	}
	return small
}

// answerInFull sends the large answer to a check that asks for one, and returns the small one that is to follow.
func (e *engine) answerInFull(path *path, check *stun.Message, answer []stun.Setter) []stun.Setter {
	p := path.peer
	if !check.Contains(attrFull) || path != p.path || !path.proved || e.now.Sub(p.filledAt) < trialEvery*3/4 {
		return answer
	}
	signature := stun.NewShortTermIntegrity(p.local.Password)
	if e.reply.Build(append(answer, stun.RawAttribute{Type: attrFiller}, signature, stun.Fingerprint)...) != nil {
		return answer
	}
	p.filledAt = e.now
	size := inWords(max(fullSize, sizeIn(check), p.largestSent+p.Sealer.Tag()))
	e.writeSTUN(path, append(answer, stun.RawAttribute{Type: attrFiller, Value: filler[len(e.reply.Raw):size]}, signature, stun.Fingerprint)...)
	if check.Contains(attrPieces) {
		const frame = 32 // a header, and the two attributes but for the filler
		id := stun.NewTransactionIDSetter(stun.NewTransactionID())
		for sent := 0; sent < size; sent += pieceSize {
			e.writeSTUN(path, id, stun.NewType(stun.MethodBinding, stun.ClassIndication),
				stun.RawAttribute{Type: attrFiller, Value: filler[frame:pieceSize]}, stun.Fingerprint)
		}
	}
	return append(answer, fullOf(size))
}

// takeIndication takes a keepalive or a piece, and reports whether it is from a known path.
func (e *engine) takeIndication(path *path, m *stun.Message) bool {
	if path != nil && path.peer.caller != nil && m.Contains(attrFiller) {
		c := path.peer.caller
		if c.piecesOf != m.TransactionID {
			c.piecesOf, c.pieces = m.TransactionID, 0
		}
		c.pieces += len(m.Raw)
	}
	return path != nil
}

// noteSize takes any datagram on a path.
func (d *dialler) noteSize(path *path, size int) {
	if size = inWords(size); size < fullSize || path == nil {
		return
	}
	if c := path.peer.caller; c != nil && path.Link == c.socket && size >= d.mustPass(c) {
		c.wideAt, c.largest, c.missing, d.lostSize = d.engine.now, size, 0, 0
	}
}

// takeSmall takes the small answer that follows a large one of some size.
func (d *dialler) takeSmall(p *peer, size int) {
	c := p.caller
	if size > c.largest {
		c.largest, c.wideAt = size, 0
	}
	hadRoom := c.pieces >= size
	if c.toldAt, c.pieces = d.engine.now, 0; c.missing >= narrowAfter-1 && !hadRoom {
		c.missing = narrowAfter / 2 // a piece may have been lost by chance
		return
	}
	d.missFull(p)
}

// missFull takes a small answer that has come without the large one, and ends a session whose path is narrow.
func (d *dialler) missFull(p *peer) {
	c := p.caller
	if d.engine.now < d.doubtsPath(p) || c.lag.Spacing(0) != 0 { // a full queue, too, has room only for small packets
		return
	}
	if c.missing++; c.missing >= narrowAfter {
		d.fallback, d.lostSize = fallback{blocked: d.engine.now}, d.mustPass(c)
		d.engine.end(p, session.Refusal{Reason: session.Unreachable, Detail: "the path loses large UDP packets; is its MTU too small?"})
	}
}
