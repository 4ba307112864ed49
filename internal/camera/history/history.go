// Package history keeps a camera's last minute, and makes sharp stills of it.
package history

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/still"
)

const (
	// sourceKeeps is a minute at 30 Mbps, with the keyframe before it. layerKeeps is as much at 7 Mbps.
	sourceKeeps, layerKeeps = 256 << 20, 64 << 20
	// mostKept is in frames, of which a source that rushes may bring any number.
	mostKept = 20_000
	// undecodedSpan is kept of a source that nobody can have seen, such as a gateway's while it is not watched.
	undecodedSpan, undecodedKeeps = time.Second, 16 << 20
)

// History keeps a camera's last minute, still encoded, and makes sharp stills of it. It is an Observer, and is given each Frame too.
type History struct {
	source   source.Source
	codec    ingest.Codec // of the layers
	log      *slog.Logger
	wanted   int
	hasUnits atomic.Bool // of a source by HTTP, which only its pictures show
	loop     fileLoop

	mu          sync.Mutex
	units       reel
	layers      [media.MaxLayers]reel
	pictures    []keptPicture // in order of capture
	undecodedAt time.Time     // when the first unit came after the last of those
}

// keptPicture ties a time of capture to the source's frame.
type keptPicture struct {
	skipped   time.Duration // see Picture
	rewritten bool
	captured  time.Time
	received  time.Time
	id        source.ID
	unit      int64 // its serial, or 0 if it has none
	proof     proof
	telemetry media.Telemetry
}

// proof tells whether decoding again has given the very picture that the layers were made of.
type proof struct {
	filter     string // that made it of the source's frame
	sum        uint32 // of its luma's even rows, which deinterlacing leaves alone
	interlaced bool
}

// Config is that of a camera.Config.
type Config struct {
	Source source.Source
	Codec  client.Codec
	Ladder encode.Ladder
	Log    *slog.Logger
}

// New returns one for a camera with those settings.
func New(c Config) *History {
	h := &History{source: c.Source, codec: map[client.Codec]ingest.Codec{client.VP8: ingest.VP8, client.H264: ingest.H264}[c.Codec], log: c.Log, wanted: -1}
	h.hasUnits.Store(c.Source.Web())
	if (c.Source.Web() || !c.Source.HasUnits()) && c.Source.File() == nil {
		h.wanted = len(c.Ladder) - 1
	}
	return h
}

// Wants reports whether a layer is the best copy of the source that can be kept, and so should be encoded though nobody watches it.
func (h *History) Wants(layer int) bool { return layer == h.wanted && !h.hasUnits.Load() }

// Unit implements Observer.
func (h *History) Unit(id source.ID, u ingest.Unit) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.undecodedAt.IsZero() {
		h.undecodedAt = u.Arrived
	}
	span, most := still.Kept, sourceKeeps
	if n := len(h.pictures); n == 0 || u.Arrived.Sub(h.pictures[n-1].captured) > still.Kept {
		span, most = undecodedSpan, undecodedKeeps
	}
	h.units.add(coded{id: id, codec: u.Codec, key: u.Key, at: u.Arrived, data: u.Data}, span, most)
}

// Picture implements Observer.
func (h *History) Picture(p source.Picture) {
	h.hasUnits.Store(h.source.Web() && !p.Bare)
	if p.Captured.IsZero() || p.Damaged {
		return
	}
	kept := keptPicture{skipped: p.Skipped, rewritten: p.Rewritten, captured: p.Captured, received: time.Now(), telemetry: p.Telemetry, id: p.ID, proof: proof{filter: p.Filter, interlaced: p.Interlaced}}
	kept.proof.sum = p.Checksum()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, u := range slices.Backward(h.units.frames) {
		if u.id == p.ID {
			kept.unit, kept.received = u.serial, u.at
			break
		}
	}
	for len(h.pictures) >= mostKept || len(h.pictures) > 0 && p.Captured.Sub(h.pictures[0].captured) > still.Kept {
		h.pictures = h.pictures[1:]
	}
	h.pictures, h.undecodedAt = append(h.pictures, kept), time.Time{}
}

// outdated reports whether the source has gone on beyond its last picture, as it does while it rests. The lock is held.
func (h *History) outdated() bool {
	return !h.undecodedAt.IsZero() && h.units.frames[len(h.units.frames)-1].at.Sub(h.undecodedAt) > media.Deadline
}

// Frame takes one that a layer's encoder has made, and keeps its Data.
func (h *History) Frame(f client.Frame) {
	h.mu.Lock()
	defer h.mu.Unlock()
	layer := &h.layers[f.Layer]
	layer.add(coded{id: source.ID{Ticks: layer.serial * container.TicksPerSecond / 30}, codec: h.codec, key: f.Keyframe, at: f.Captured, data: f.Data}, still.Kept, layerKeeps)
}

// coded is an encoded picture.
type coded struct {
	serial int64
	id     source.ID
	codec  ingest.Codec
	key    bool
	at     time.Time
	data   []byte
}

// reel is the last of a stream's pictures, in the order of decoding.
type reel struct {
	frames []coded
	bytes  int
	serial int64
}

// add lets go of each group of pictures once the next is older than span, or at once if there are too many.
func (r *reel) add(c coded, span time.Duration, mostBytes int) {
	r.serial++
	c.serial = r.serial
	r.frames, r.bytes = append(r.frames, c), r.bytes+cap(c.data)
	unneeded := 0
	for i := 0; i < len(r.frames) && c.at.Sub(r.frames[i].at) > span; i++ {
		if r.frames[i+1].key {
			unneeded = i + 1
		}
	}
	for ; unneeded > 0 || r.bytes > mostBytes || len(r.frames) > mostKept; unneeded-- {
		r.bytes -= cap(r.frames[0].data)
		r.frames[0], r.frames = coded{}, r.frames[1:]
	}
}

// upTo returns the first picture that is wanted, after all since so many keyframes back, or nil if those are not kept.
func (r *reel) upTo(wanted func(coded) bool, keyframes int) []coded {
	last := slices.IndexFunc(r.frames, wanted)
	for i := last; i >= 0 && r.frames[i].id.Connection == r.frames[last].id.Connection; i-- {
		if !r.frames[i].key {
			continue
		}
		if keyframes--; keyframes == 0 {
			return slices.Clone(r.frames[i : last+1])
		}
	}
	return nil
}
