package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A layer that another relay proved is on trial for so long after its first packet.
	onTrial = 3 * time.Second
	// One that fails is withheld for so long. It is then taken again only as any climb is: if its keyframes have the time.
	setAside = 2 * time.Second
)

// trial is the start of a feed on the layer that its viewer had from another relay. The way through this one may be a
// few milliseconds longer, and a far viewer's keyframes have no more to spare. Each that is in doubt would be
// replaced by another as doubtful, and the failover has no time for lateLayer to count them.
type trial struct {
	layer   media.Layer   // zero if there is none
	ends    units.Instant // zero until it has begun
	doubted bool
}

// sent notes a packet of video.
func (t *trial) sent(now units.Instant, layer media.Layer) {
	if t.ends == 0 {
		t.layer, t.ends = layer, now.Add(onTrial)
	}
}

// doubt notes that a frame of a layer was late, or may have been.
func (t *trial) doubt(now units.Instant, layer media.Layer) {
	t.doubted = t.doubted || now < t.ends && layer == t.layer
}

// limitFailedTrial withholds the layer, if a doubt has come and its keyframes have no time to spare.
func (ch *chooser) limitFailedTrial(now units.Instant, slacks *slacks) {
	t := &ch.track.trial
	if t.doubted && ch.tooFarFor(t.layer, slacks[t.layer], 0) {
		t.ends = now
		ch.plan.view.Ceilings.Withhold(selector.FailedTrial, t.layer, now.Add(setAside))
	}
	t.doubted = false
}
