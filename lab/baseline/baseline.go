// Package baseline holds the layer policies that Steadycast's own is measured
// against. They drive the same feed, so they share its pacing, repair and
// deadline, and differ only in which layer they choose.
package baseline

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/feed"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	tick = 100 * time.Millisecond
	// paceFactor is how much faster than its mean rate a layer is paced, as
	// browsers do it.
	paceFactor = 2.5
)

// Named returns the policy of that name. Steadycast's own is nil.
func Named(name string) (feed.NewPolicy, error) {
	name, uplink, both := strings.Cut(name, "+")
	if both && uplinks[uplink] == nil {
		return nil, fmt.Errorf("no estimator for uplinks is named %q; there is only bounds", uplink)
	}
	switch name {
	case "", "steadycast":
		return nil, nil
	case "bounds":
		return func(r *rand.Rand) selector.Policy { return bwe.NewPolicy(r) }, nil
	case "base-only":
		return func(*rand.Rand) selector.Policy { return baseOnly{} }, nil
	case "plain-gcc":
		return func(*rand.Rand) selector.Policy { return newPlainGCC() }, nil
	}
	return nil, fmt.Errorf("no policy is named %q; choose steadycast, bounds, plain-gcc or base-only", name)
}

var uplinks = map[string]func() bwe.Estimator{
	"bounds": bwe.NewEstimator,
}

// Uplink returns what a policy's name gives to cameras' uplinks: the estimator after
// a plus, as in steadycast+bounds. With none it is nil, and they keep their own.
func Uplink(name string) func() bwe.Estimator {
	_, uplink, _ := strings.Cut(name, "+")
	return uplinks[uplink]
}

// UnderTest returns the policy that STEADYCAST_POLICY names, so that the pinned
// scenarios can be run on another than the one that ships.
func UnderTest() feed.NewPolicy {
	policy, err := Named(os.Getenv("STEADYCAST_POLICY"))
	if err != nil {
		panic(err)
	}
	return policy
}

// baseOnly sends the base layer whatever happens. No policy can freeze much less.
type baseOnly struct{}

func (baseOnly) Report(units.Instant, []path.Sample, *path.Gauge) {}
func (baseOnly) Stalled(_, _ units.Instant)                       {}
func (baseOnly) Interrupt(_, _ units.Instant)                     {}
func (baseOnly) Save() []byte                                     { return nil }
func (baseOnly) Resume(units.Instant, []byte)                     {}
func (baseOnly) Describe(*control.Status)                         {}

func (baseOnly) Decide(now units.Instant, v *selector.View) selector.Decision {
	return send(now, v, media.Base)
}

// send decides on the best live layer up to limit.
func send(now units.Instant, v *selector.View, limit media.Layer) selector.Decision {
	d := selector.Decision{Layer: selector.Highest(&v.Ladder, limit), Why: control.NoCamera, Next: now.Add(tick)}
	if d.Layer != media.NoLayer {
		d.Pace, d.Why, d.Urgent = v.Ladder[d.Layer].Rate.Times(paceFactor), control.Link, v.Sending > d.Layer
	}
	return d
}
