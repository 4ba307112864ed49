package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The viewer would refuse the top layer again, and again for as long as the link carries it.
func TestAPictureWhoseProvenLayerHasStoppedRestartsOnOneThatItsViewerAllows(t *testing.T) {
	for _, tc := range []struct{ proven, allowed media.Layer }{{media.Base, middle}, {middle, media.Base}} {
		r := newRig(t, link(20_000*kbps), steered, fixed(new(top)))
		r.stopped = r.stopped.With(tc.proven)
		r.ping(2, r.now, lease)
		r.run(4 * second)
		r.tell(control.AppendJSON(nil, control.KindProof, control.Proof{Layer: tc.proven, Refused: true}))
		r.run(2 * oneWay) // for what was on its way
		before := len(r.frames)
		r.run(4 * second)
		if next := r.frames[before:]; len(next) == 0 {
			t.Errorf("%+v: no picture", tc)
		} else if first, last := next[0].layer, next[len(next)-1].layer; first != tc.allowed || last != top {
			t.Errorf("%+v: the picture began on layer %d, and ended on %d", tc, first, last)
		}
	}
}
