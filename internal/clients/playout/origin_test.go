package playout

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Their clocks read the same, so no frame's age gives it away. The second's first frame is number 10.
func TestNoFrameIsLabelledAsAnotherPublishers(t *testing.T) {
	first, second := media.Origin{Run: 3, Basis: media.FromCapture}, media.Origin{Run: 5, Basis: media.FromPlayback}
	announce := func(r *relay, o media.Origin) {
		r.wait(ms)
		r.give(control.Pong{Sent: control.StampAt(r.now), Timeline: o.Run}.Append(nil))
	}
	answer := func(r *relay, o media.Origin) {
		r.wait(ms)
		r.give(control.Pong{
			Sent: control.StampAt(r.now), Echo: control.StampAt(r.now), Clock: r.origin.Add(r.now.Sub(start)), HasClock: true,
			Timeline: o.Run, Basis: o.Basis,
		}.Append(nil))
	}
	for rule, change := range map[string]func(*relay){
		"the new one's frames come before its clock": func(r *relay) {
			r.play(0, 9)
			announce(r, second)
			r.play(10, 14)
			answer(r, second)
		},
		"the old one's frames come after the new one's clock": func(r *relay) {
			r.play(0, 6)
			r.wait(3 * frameTime)
			announce(r, second)
			answer(r, second)
			r.play(7, 14)
		},
	} {
		r := watch(&Gate{}, 0, 8, 10, 20)
		deliver := r.Deliver
		r.Deliver = func(now units.Instant, f media.Frame) bool {
			if n := f.Data[2]; n < 10 && f.Origin != first || n >= 10 && f.Origin != second {
				t.Errorf("%s: frame %d is labelled %+v", rule, n, f.Origin)
			}
			return deliver(now, f)
		}
		answer(r, first)
		change(r)
		if r.play(15, 30); !slices.Contains(r.shown, 5) || !slices.Contains(r.shown, 20) {
			t.Errorf("%s: only frames %v were shown", rule, r.shown)
		}
	}
}
