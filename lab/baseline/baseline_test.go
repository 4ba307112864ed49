package baseline_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestAWrongNameIsAnsweredWithTheRightOnes(t *testing.T) {
	if _, err := baseline.Named("gcc"); err == nil || !strings.Contains(err.Error(), "plain-gcc") {
		t.Errorf("got %v", err)
	}
	if policy, err := baseline.Named("steadycast"); policy != nil || err != nil {
		t.Errorf("the policy that ships is a feed's default, yet got one, or %v", err)
	}
}

// layers returns those that a policy chooses in a minute, in turn.
func layers(t *testing.T, name string, capacity units.Bitrate) (chosen []media.Layer) {
	newPolicy, err := baseline.Named(name)
	if err != nil {
		t.Fatal(err)
	}
	policy, gauge := newPolicy(nil), path.NewGauge()
	view := bwe.View{Gauge: &gauge}
	for l, rate := range []units.Bitrate{300, 1200, 3500} {
		view.Ladder[l] = media.Rung{Live: true, Rate: rate * units.Kbps}
	}
	pipe := netem.New(netem.Spec{Lane: netem.Lane{Capacity: capacity}}, start, 1).Forward
	const every = 10 * ms
	for now := start; now < start.Add(time.Minute); now = now.Add(every) {
		view.Sending = policy.Decide(now, &view).Layer
		chosen = append(chosen, view.Sending)
		size := selector.Wire(view.Ladder[view.Sending]).In(every)
		fate := pipe.Enter(now, netem.Packet{Size: size})
		samples := []path.Sample{{Sent: path.Sent{At: now, Size: uint16(size)}, Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start)}}
		gauge.Take(now, now, samples)
		policy.Report(now, samples, &gauge)
	}
	return slices.Compact(chosen)
}

func TestTheBaselinesDoWhatTheirNamesSay(t *testing.T) {
	for _, tc := range []struct {
		rule, policy string
		capacity     units.Bitrate
		begins       []media.Layer
		staysThere   bool
	}{
		{"base-only never climbs", "base-only", 50 * units.Mbps, []media.Layer{0}, true},
		{"plain-gcc climbs to the top where there is room", "plain-gcc", 50 * units.Mbps, []media.Layer{0, 1, 2}, true},
		{"it cannot see the 85% line", "plain-gcc", 3900 * units.Kbps, []media.Layer{0, 1, 2}, true},
		{"and it keeps trying a layer that does not fit", "plain-gcc", 800 * units.Kbps, []media.Layer{0, 1, 0, 1, 0}, false},
	} {
		got := layers(t, tc.policy, tc.capacity)
		if !slices.Equal(got[:min(len(got), len(tc.begins))], tc.begins) || tc.staysThere && len(got) > len(tc.begins) {
			t.Errorf("%s: chose %v", tc.rule, got)
		}
	}
}
