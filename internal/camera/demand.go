package camera

import (
	"context"
	"math/bits"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// restAfter is short, since a relay goes on wanting a layer for some seconds after its last viewer.
const restAfter = 500 * time.Millisecond

// hopeFor is how long a source that is late, or not in real time, keeps its decoder and the cores for that.
const hopeFor = 5 * time.Second

// roomWithin is how long it may take to find a gateway with room, before the log says that there is none.
const roomWithin = 3 * time.Second

// demand is how a resting camera's layers have been wanted and made.
type demand struct {
	// When a layer was last wanted, when there were last cores for any and for all, and when the log last spoke of that.
	wantedAt, grantedAt, metAt, saidAt time.Time
	aliveAt                            time.Time
}

// hireCrew comes before the first unit.
func (r *Resting) hireCrew(write func(client.Frame)) {
	c := &r.Crew
	c.Source, c.Ladder, c.High, c.Deadline, c.Log = r.Source, r.Ladder, r.PassThrough, r.Deadline, r.Log
	c.Units, c.Keyframes, c.Observers, c.Write = &r.replay, r.KeyframeRequests, r.observers, write
}

// meetDemand has the camera transcoded while it is wanted. It returns how far pictures are behind for lack of cores.
func (r *Resting) meetDemand(ctx context.Context, now time.Time, shape decode.Shape) time.Duration {
	d := &r.demand
	orders := transcode.Orders{Codec: r.MadeCodec(r.Codec), Passed: r.passedRate(), Shape: shape, Reordered: r.link.Reordered(), Gradual: r.link.Gradual.Load()}
	for layer := range r.Ladder {
		if r.Wanted(layer) && now.Sub(d.aliveAt) < hopeFor {
			orders.Wanted, d.wantedAt = orders.Wanted.With(media.Layer(layer)), now
		}
	}
	if now.Sub(d.wantedAt) > restAfter && r.Crew.Working() {
		r.Crew.Rest()
	}
	progress, wanted := r.Crew.Review(ctx, orders), bits.OnesCount8(uint8(orders.Wanted))
	if progress.Made == wanted || d.metAt.IsZero() {
		d.metAt = now
	} else if now.Sub(d.metAt) > roomWithin && now.Sub(d.saidAt) > time.Minute {
		d.saidAt = now
		r.Log.Warn("there are no cores for all of the camera's layers that are wanted", "wanted", wanted, "made", progress.Made, "try", "more gateways, or fewer or smaller --layers")
	}
	if wanted == 0 || !progress.Denied || d.grantedAt.IsZero() {
		d.grantedAt = now
	}
	return max(now.Sub(d.grantedAt), progress.Behind)
}
