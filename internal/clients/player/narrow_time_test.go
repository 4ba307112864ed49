package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// journal/bugs/clients/small-mtu.md says why these are open.

// pictureWithin is how long a viewer may be without a picture.
const pictureWithin = 2 * time.Second

// timeToLeave sends a page small frames for a minute, with a keyframe's packets lost twice a second. It returns when the page
// left UDP, if it did. Whole says which frames can be decoded.
func timeToLeave(whole func(at time.Duration) bool) (took time.Duration, left bool) {
	const frame = time.Second / 30
	var h holes
	var seq uint16
	for n := range 60 * 30 {
		at := time.Duration(n) * frame
		if seq++; n%15 == 0 && !whole(at) {
			seq += 4
		}
		packet := append(wire.Header{PayloadType: 96, Marker: true, Seq: seq}.Append(nil, session.Extensions{}), make([]byte, 600)...)
		if h.narrow(units.Instant(time.Hour).Add(at), packet) {
			return at.Round(100 * ms), true
		}
		if whole(at) {
			h.frame()
		}
	}
	return 0, false
}

func TestAPageLeavesANarrowPathInTime(t *testing.T) {
	if testkit.KnownBug(t, `it left UDP after \d`) {
		return
	}
	switch took, left := timeToLeave(func(time.Duration) bool { return false }); {
	case !left:
		t.Error("it stays on UDP")
	case took > pictureWithin:
		t.Errorf("it left UDP after %v", took)
	}
}

// The picture stops for 2.5 s in every ten.
func TestAPageLeavesAPathThatMostKeyframesJustFit(t *testing.T) {
	if testkit.KnownBug(t, `it stays on UDP`) {
		return
	}
	if _, left := timeToLeave(func(at time.Duration) bool { return at%(10*time.Second) < 7500*ms }); !left {
		t.Error("it stays on UDP")
	}
}

// It may try UDP too, but the picture should not wait for that to fail.
func TestAPageThatKnowsItsPathToBeNarrowJoinsInTime(t *testing.T) {
	if testkit.KnownBug(t, `its next join is by audio`) {
		return
	}
	r := onANarrowPath(t)
	r.run(2 * retryAfter)
	r.faults = map[Carrier]fault{Audio: {largest: 900}, Channel: {largest: 900}}
	r.restart()
	if r.run(pictureWithin); r.carrier() != WebSocket.String() {
		t.Errorf("its next join is by %s, %v after it began", r.carrier(), pictureWithin)
	}
}
