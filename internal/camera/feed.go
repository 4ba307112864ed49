package camera

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// A source that package ingest reads is fed to ffmpeg as IVF, which gives each picture's length and
// timestamp, and takes any codec. So ffmpeg has nothing to probe for, and holds no picture back to find its end.

var fourCCs = map[ingest.Codec]string{
	ingest.H264: "H264", ingest.H265: "HEVC", ingest.AV1: "AV01", ingest.VP8: "VP80", ingest.VP9: "VP90",
	ingest.MPEG2: "MPG2", ingest.MPEG4: "FMP4", ingest.MJPEG: "MJPG", ingest.Sorenson: "FLV1",
}

// blanks hold no picture, and are all that ffmpeg's probe is given. If that saw B-frames it would make up decoding
// timestamps, and stamp pictures by those once a loss had put one out of order: each with another's time and verdict.
var blanks = map[ingest.Codec]string{ingest.H264: startCode + "\x0a\x80\x80", ingest.H265: startCode + "\x48\x01", ingest.MPEG2: startCode + "\xb2\x80"}

func ticks(stamp time.Duration) int64 { return int64(math.Round(stamp.Seconds() * ticksPerSecond)) }

var errNoStart = fmt.Errorf("%w, and no keyframe with its parameter sets; try %s", ffmpeg.ErrSilent, keyframesHelp)

// replayFrom makes s the source for a decoder that starts where a replay does, which it waits for.
func (s *Source) replayFrom(ctx context.Context, r *replay, patience time.Duration, rate float64) error {
	units := &replayReader{replay: r, first: 1}
	if s.resumed {
		units.first = r.keyframeFor(s.stalledAt.nth)
	}
	waiting, stop := context.WithTimeoutCause(ctx, patience, errNoStart)
	defer stop()
	first, err := units.read(waiting)
	if err != nil {
		return err
	}
	*s = s.fedWith(first, rate, units.read)
	if s.units = units; s.resumed {
		// The pictures until now are only built on. To scale them and bring them here would take as long again as to decode them.
		// They are counted too, since later ones have the same timestamps if those begin again.
		newest := r.newest()
		if s.stalledAt.nth > 0 {
			newest = s.stalledAt
		}
		s.joins, s.before = true, fmt.Sprintf("select='not(between(t,%f,%f)*lte(n,%d))',", first.PTS.Seconds()-0.001, newest.DTS.Seconds()-0.001, newest.nth-units.nth)
	}
	return nil
}

// fedWith returns the source for a decoder of units that come at about that rate. It asks next for those after the first.
func (s Source) fedWith(first ingest.Unit, rate float64, next func(context.Context) (ingest.Unit, error)) Source {
	s.standIn, s.codec, s.threaded = "pipe:0", first.Codec, first.Codec != ingest.H264
	s.probe = strings.Fields("-probesize 32 -analyzeduration 0 -fflags +noparse -f ivf")
	if s.codec == ingest.H265 { // older versions have no tag for it
		s.probe = append(s.probe, "-c:v", "hevc")
	}
	// Hardware and threads tell less of a damaged picture, so they are only for streams that we check ourselves.
	if shape := shapeOf(first); shape.width > 0 && !s.Unchecked {
		if shape.rate = rate; s.Hardware != "" {
			s.probe = append(s.probe, "-hwaccel", s.Hardware)
		}
		s.frameThreads = max(s.frameThreads, shape.frameThreads())
	}
	s.feed = func(d *decoder, child io.Writer) error { return d.feed(child, first, next) }
	return s
}

// feed returns why the stream ended, or nil if ffmpeg did.
func (d *decoder) feed(child io.Writer, u ingest.Unit, next func(context.Context) (ingest.Unit, error)) (err error) {
	v := vetting{follower: follower{codec: string(u.Codec)}}
	d.mayThread.Store(u.Codec != ingest.H264)
	header := ivfHeader(fourCCs[u.Codec], 0, 0)
	if blank := blanks[u.Codec]; blank != "" {
		writeIVF(child, header, ticks(u.PTS), []byte(strings.Repeat(blank, 10))) // if that fails, so does the next
		header = nil
	}
	for ; err == nil; u, err = next(d.Life) {
		if string(u.Codec) != v.codec {
			d.Kill(errOtherCodec)
			return nil
		}
		if d.awaitVetted(); u.Key {
			d.drainDamaged()
		}
		d.vetting.Lock()
		go func(u ingest.Unit) { // which takes about as long as to decode it
			defer d.vetting.Unlock()
			if err := v.tryVet(d, u); err != nil {
				d.uncounted.Store(true)
				d.hungUp.Store(&err)
				d.Kill(err)
			}
		}(u)
		d.feeding.Store(true)
		if writeIVF(child, header, ticks(u.PTS), u.Data) != nil {
			return nil
		}
		d.feeding.Store(false)
		header = nil
	}
	return err
}

// awaitVetted returns once all is known of the units that have gone in.
func (d *decoder) awaitVetted() {
	d.vetting.Lock()
	defer d.vetting.Unlock()
}

// vetting tells a decoder what each unit shows.
type vetting struct {
	follower
	reordering age.Reordering
	order      decodingOrder
	dts        time.Duration // the last
	arrived    time.Time
}

func (v *vetting) tryVet(d *decoder, u ingest.Unit) (err error) {
	defer ingest.Contain(&err)
	v.vet(d, u)
	return nil
}

func (v *vetting) vet(d *decoder, u ingest.Unit) {
	later := !v.arrived.IsZero()
	if later && jumped(u.DTS-v.dts, u.Arrived.Sub(v.arrived)) { // it may be another encoder
		v.reordering, v.order = age.Reordering{}, decodingOrder{}
	}
	if u.NoDTS {
		v.order.forgetBefore(u.PTS, int(d.bFrames.Load()))
		u.DTS = v.order.next(u.PTS, d.outOfOrder.Load() || u.Codec == ingest.MPEG4 && isBVOP(u.Data))
	}
	v.guesses = u.NoDTS
	switch {
	case !later && !u.Key:
		d.lose(0, joinedLate)
	case u.Lost:
		d.lose(0, packetsMissing)
	}
	if u.Key {
		d.heedKeyframe(v.codec, u.Data[:min(len(u.Data), 4096)])
	}
	v.follow(d, u.Data, u.Key, u.DTS.Microseconds())
	v.dts, v.arrived = u.DTS, u.Arrived
	d.reordering.Store(int32(v.reordering.Observe(u.DTS, u.PTS)))
	d.unmarked.Store(u.Unmarked)
	d.untimed.Store(u.Untimed)
	d.multipart.Store(u.Untimed && !u.Unmarked)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Held = d.reordered()
	d.damage.Packet(u.PTS, u.Key, d.gradual.Load())
	if d.holding.Packet(u.DTS, u.PTS); u.Key {
		d.keyframeAt = time.Now()
	}
}

// drainDamaged lets the decoder finish with damaged pictures before a keyframe goes in.
// Its complaints name no picture, so they would be held against that too.
func (d *decoder) drainDamaged() {
	const starting, decoding = 500 * time.Millisecond, 50 * time.Millisecond
	for turns, since := d.turns.Load(), time.Now(); ; {
		d.mu.Lock()
		drained := !d.damage.Broken() || d.damage.Inside() == 0
		d.mu.Unlock()
		if now := d.turns.Load(); now != turns || now > 0 && now%2 == 0 { // pictures come, or none is being asked for
			turns, since = now, time.Now()
		}
		if idle := time.Since(since); drained || idle > starting || turns > 0 && idle > decoding || !d.Pause(time.Millisecond) {
			return
		}
	}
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
	o.lately = o.lately[max(0, len(o.lately)-mostReordered):]
	return dts
}
