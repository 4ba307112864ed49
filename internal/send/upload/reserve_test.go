package upload_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

// The link's bucket lets pairs through, so only a probe can tell whether the resting top layer has room.
func TestARestingLayerIsShedForALinkAndNotForABusyMoment(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		slowFor time.Duration
		carried int
	}{
		{"a host that holds up the first probe sheds nothing", 600 * ms, 3},
		{"a link that holds up every probe does", time.Minute, 2},
	} {
		for seed := range uint64(5) {
			r := newRig(t, seed, camera())
			r.source.AllowRest(0b110)
			uplink := link(units.Gbps, ms, netem.Step{At: 5 * second, Capacity: 3000 * kbps}, netem.Step{At: 5*second + tc.slowFor, Capacity: units.Gbps})
			uplink.Queue = netem.Queue{Kind: netem.Shaper, Burst: 64 * time.Microsecond}
			h := r.publish(uplink, r.newRelay())
			h.sender.Start(r.now, 1)
			h.want(0)
			r.run(5 * second)
			h.want(media.LayerSet(0).With(media.Base))
			r.run(5 * second)
			if r.source.Carried() != tc.carried || tc.carried == 3 && len(r.carried) > 1 {
				t.Errorf("%s: with seed %d it carried %v", tc.rule, seed, r.carried)
			}
		}
	}
}
