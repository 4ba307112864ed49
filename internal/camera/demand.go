package camera

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// restAfter is short, since a relay goes on wanting a layer for some seconds after its last viewer.
const restAfter = 500 * time.Millisecond

// hopeFor is how long a source that is late, or not in real time, keeps its decoder and the cores for that.
const hopeFor = 5 * time.Second

// demand is which of a resting camera's layers are wanted, and which it has the cores for.
type demand struct {
	asked    func(layer int) bool
	granted  atomic.Uint32 // a bit for each layer
	reserved float64       // cores

	decoding sync.WaitGroup
	rest     context.CancelFunc // nil while it does
	// When a layer was last wanted, since when there have been cores for none, and when the log last spoke of that.
	wantedAt, deniedAt, saidAt time.Time
	aliveAt                    time.Time
}

func (d *demand) grants(layer int) bool { return d.granted.Load()>>layer&1 == 1 }

// meetDemand starts or stops the decoder. It returns how far pictures are behind for lack of cores.
func (r *Resting) meetDemand(ctx context.Context, now time.Time) time.Duration {
	d := &r.demand
	var wanted []int
	for layer := range r.Ladder {
		if d.asked(layer) && now.Sub(d.aliveAt) < hopeFor {
			wanted, d.wantedAt = append(wanted, layer), now
		}
	}
	if granted := r.grant(wanted); granted < len(wanted) && now.Sub(d.saidAt) > time.Minute {
		d.saidAt = now
		r.Log.Warn("there are no cores for all of the camera's layers that are wanted", "wanted", len(wanted), "made", granted, "try", "more gateways, or fewer or smaller --layers")
	}
	switch {
	case d.rest == nil && d.granted.Load() != 0:
		ctx, d.rest = context.WithCancel(ctx)
		d.decoding.Go(func() { r.keepDecoding(ctx) })
	case d.rest != nil && now.Sub(d.wantedAt) > restAfter:
		r.rest()
	}
	if len(wanted) == 0 || d.granted.Load() != 0 || d.deniedAt.IsZero() {
		d.deniedAt = now
	}
	return max(now.Sub(d.deniedAt), time.Duration(r.behind.Load()))
}

// rest ends the decoder, and gives back its cores.
func (r *Resting) rest() {
	d := &r.demand
	d.rest()
	d.decoding.Wait()
	d.rest, d.reserved = nil, 0
	r.Reserve(0)
}

// grant reserves cores for as many of those layers as it can, from the lowest, and returns how many.
func (r *Resting) grant(wanted []int) int {
	d, shape := &r.demand, *r.shape.Load()
	for ; len(wanted) > 0; wanted = wanted[:len(wanted)-1] {
		var set uint32
		for _, layer := range wanted {
			set |= 1 << layer
		}
		if cores := r.coresFor(shape, wanted); cores == d.reserved || r.Reserve(cores) {
			d.reserved = cores
			d.granted.Store(set)
			return len(wanted)
		}
		if len(wanted) == 1 && d.grants(wanted[0]) { // its pictures have grown, and their decoder runs on in any case
			d.granted.Store(set)
			return 1
		}
	}
	d.granted.Store(0)
	return 0
}

// coresFor returns what those layers take. One that is passed keeps half an encoder's, since a relay's failure has many cameras make keyframes at once.
func (r *Resting) coresFor(shape decode.Shape, wanted []int) float64 {
	var layers encode.Ladder
	for _, layer := range wanted {
		layers = append(layers, r.Ladder[layer])
	}
	codec := r.MadeCodec(r.Codec)
	cores := coresFor(shape, codec, layers)
	if r.Passing() && wanted[len(wanted)-1] == r.top() {
		return (cores + coresFor(shape, codec, layers[:len(layers)-1])) / 2
	}
	return cores
}

func (r *Resting) keepDecoding(ctx context.Context) {
	src := r.Source
	ffmpeg.KeepRunning(ctx, r.Log, func() error {
		err := r.decode(ctx, src)
		if err != source.ErrNoStart {
			src.Hardware = "" // which may be why it failed
		}
		return err
	})
}

// coresFor returns about what it takes to decode the stream and encode all those layers. journal/decisions/gateway/the-gateway.md has the measurements.
func coresFor(s decode.Shape, codec client.Codec, layers encode.Ladder) float64 {
	const decoding = 0.55 // for each load, with the check and the scaling
	encoding := [...]float64{client.VP8: 0.9, client.H264: 0.7}[codec]
	cores := decoding * s.Load()
	for _, layer := range layers {
		width, height := layer.Size(cmp.Or(s.Width, 1920), cmp.Or(s.Height, 1080))
		rate := s.Rate / math.Ceil(s.Rate/encode.MaxRate)
		cores += encoding * decode.Shape{Width: width, Height: height, Rate: rate / float64(layer.Stride(width, height, rate))}.Load()
	}
	return max(cores, 0.1)
}

// UsualCores returns about what a camera of 1080p takes while it is watched on all those layers.
func UsualCores(codec client.Codec, layers encode.Ladder) float64 {
	return coresFor(decode.Shape{Rate: 30}, codec, layers.OrUsual())
}
