package verify

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// vetting is what a tracker keeps from one unit to the next.
type vetting struct {
	follower
	reordering age.Reordering
	order      decodingOrder
	dts        time.Duration // the last
	arrived    time.Time
}

// TryAdd is Add for bytes that could make a parser panic. Nothing then passes for whole.
func (d *Tracker) TryAdd(u ingest.Unit) (err error) {
	defer func() { d.Uncounted.CompareAndSwap(false, err != nil) }()
	defer ingest.Contain(&err)
	d.Add(u)
	return nil
}

// Add takes the next unit in the order of decoding, and returns its decoding timestamp, which it may have had to work out. All have one codec.
func (d *Tracker) Add(u ingest.Unit) (dts time.Duration) {
	v := &d.seen
	v.codec = string(u.Codec)
	later := !v.arrived.IsZero()
	if later && age.Jumped(u.DTS-v.dts, u.Arrived.Sub(v.arrived)) { // it may be another encoder
		v.reordering, v.order = age.Reordering{}, decodingOrder{}
	}
	if u.NoDTS {
		v.order.forgetBefore(u.PTS, int(d.BFrames.Load()))
		u.DTS = v.order.next(u.PTS, d.BRun.Load() > 0 || u.Codec == ingest.MPEG4 && isBVOP(u.Data))
	}
	v.guesses = u.NoDTS || u.Format != nil && u.Format.Unordered
	d.Untimed.Store(u.Untimed)
	d.heedFormat(u)
	switch {
	case !later && !u.Key:
		d.Lose(0, JoinedLate)
	case u.Lost:
		d.Lose(0, PacketsMissing)
	}
	if u.Key {
		d.heedKeyframe(v.codec, u.Data[:min(len(u.Data), 4096)])
	}
	v.follow(d, u.Data, u.Key, u.DTS.Microseconds())
	v.dts, v.arrived = u.DTS, u.Arrived
	d.Reordering.Store(int32(v.reordering.Observe(u.DTS, u.PTS)))
	d.Unmarked.Store(u.Unmarked)
	d.Multipart.Store(u.Untimed && !u.Unmarked)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Held = d.Reordered()
	d.damage.Packet(u.PTS, u.Key, d.Gradual.Load())
	if d.holding.Packet(u.DTS, u.PTS); u.Key {
		d.keyframeAt = time.Now()
	}
	return u.DTS
}

// decodingOrder makes up the decoding timestamps that RTP leaves out: the pictures' own, sorted.
type decodingOrder struct {
	lately []time.Duration // in order
	depth  int             // the most pictures that have overtaken one
}

// forgetBefore starts anew if a timestamp has gone further back than so many B-frames explain, where their number is known.
func (o *decodingOrder) forgetBefore(pts time.Duration, bFrames int) {
	if at, _ := slices.BinarySearch(o.lately, pts+1); bFrames > 0 && len(o.lately)-at > bFrames+1 {
		o.lately = nil
	}
}

// next takes a picture's timestamp. Unless its stream is known to have B-frames, one that goes back is only wrong.
func (o *decodingOrder) next(pts time.Duration, bFrames bool) time.Duration {
	at, _ := slices.BinarySearch(o.lately, pts+1)
	if bFrames {
		o.depth = max(o.depth, len(o.lately)-at)
	}
	o.lately = slices.Insert(o.lately, at, pts)
	dts := min(pts, o.lately[max(0, len(o.lately)-1-o.depth)])
	o.lately = o.lately[max(0, len(o.lately)-MostReordered):]
	return dts
}
