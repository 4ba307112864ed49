// Package baseline holds the layer policies that Steadycast's own is measured
// against. They drive the same feed, so they share its pacing, repair and
// deadline, and differ only in which layer they choose.
package baseline

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
)

const (
	tick = 100 * time.Millisecond
	// paceFactor is how much faster than its mean rate a layer is paced, as
	// browsers do it.
	paceFactor = 2.5
)

// Named returns the policy of that name. Steadycast's own is nil.
func Named(name string) (feed.NewPolicy, error) {
	switch name {
	case "", "steadycast":
		return nil, nil
	case "base-only":
		return func(*rand.Rand) feed.Policy { return baseOnly{} }, nil
	case "plain-gcc":
		return func(*rand.Rand) feed.Policy { return newPlainGCC() }, nil
	}
	return nil, fmt.Errorf("no policy is named %q; choose steadycast, plain-gcc or base-only", name)
}

// baseOnly sends the base layer whatever happens. No policy can freeze much less.
type baseOnly struct{}

func (baseOnly) Report(units.Instant, []path.Sample, *path.Gauge) {}
func (baseOnly) Stalled(_, _ units.Instant)                       {}
func (baseOnly) Interrupt(_, _ units.Instant)                     {}
func (baseOnly) Save() []byte                                     { return nil }
func (baseOnly) Resume(units.Instant, []byte)                     {}
func (baseOnly) Describe(*control.Status)                         {}

func (baseOnly) Decide(now units.Instant, v *bwe.View) bwe.Decision {
	return send(now, v, media.Base)
}

// send decides on the best live layer up to limit.
func send(now units.Instant, v *bwe.View, limit media.Layer) bwe.Decision {
	d := bwe.Decision{Layer: v.Ladder.Highest(limit), Why: control.NoCamera, Next: now.Add(tick)}
	if d.Layer != media.NoLayer {
		d.Pace, d.Why, d.Urgent = v.Ladder[d.Layer].Rate.Times(paceFactor), control.Link, v.Sending > d.Layer
	}
	return d
}
