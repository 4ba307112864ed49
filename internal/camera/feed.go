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
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// Units are fed to ffmpeg as IVF, or as NUT if their codec needs a header. Both give each picture's length and
// timestamp. So ffmpeg has nothing to probe for, and holds no picture back to find its end.

var fourCCs = map[ingest.Codec]string{
	ingest.H264: "H264", ingest.H265: "HEVC", ingest.AV1: "AV01", ingest.VP8: "VP80", ingest.VP9: "VP90",
	ingest.MPEG2: "MPG2", ingest.MPEG4: "FMP4", ingest.MJPEG: "MJPG", ingest.Sorenson: "FLV1",
}

// blanks hold no picture, and are all that ffmpeg's probe is given. If that saw B-frames it would make up decoding timestamps.
var blanks = map[ingest.Codec]string{ingest.H264: startCode + "\x0a\x80\x80", ingest.H265: startCode + "\x48\x01", ingest.MPEG2: startCode + "\xb2\x80"}

func ticks(stamp time.Duration) int64 { return int64(math.Round(stamp.Seconds() * ticksPerSecond)) }

var errNoStart = fmt.Errorf("%w, and no keyframe with its parameter sets; try %s", ffmpeg.ErrSilent, keyframesHelp)

// replayFrom makes s the source for a decoder that starts where a replay does, which it waits for.
func (s *Source) replayFrom(ctx context.Context, r *replay, patience time.Duration, rate float64) error {
	units := &replayReader{replay: r, first: max(1, s.first)}
	if s.resumed && s.first == 0 {
		units.first = r.keyframeFor(s.stalledAt.nth)
	}
	waiting, stop := context.WithTimeoutCause(ctx, patience, errNoStart)
	defer stop()
	first, err := units.read(waiting)
	if err != nil {
		return err
	}
	*s = s.fedWith(first, rate, units.read)
	s.units = units
	if s.resumed && s.first == 0 {
		// The pictures until now are only built on. To scale them and bring them here would take as long again as to decode them.
		newest := r.newest()
		if s.stalledAt.nth > 0 {
			newest = s.stalledAt
		}
		built := r.shownFrom(newest) - units.nth
		s.joins, s.before = true, fmt.Sprintf("select='lt(t,%f)',", float64(serialTicks(built)-serialStep/2)/ticksPerSecond)+s.before
	}
	return nil
}

// fedWith returns the source for a decoder of units that come at about that rate. It asks next for those after the first.
func (s Source) fedWith(first ingest.Unit, rate float64, next func(context.Context) (ingest.Unit, error)) Source {
	s.codec, s.format, s.threaded = first.Codec, first.Format, first.Codec != ingest.H264
	s.probe = strings.Fields("-probesize 32 -analyzeduration 0 -fflags +noparse")
	switch {
	case fourCCs[s.codec] == "":
		s.probe = append(s.probe, "-f", "nut", "-c:v", string(s.codec))
	case s.codec == ingest.H265: // older versions have no tag for it
		s.probe = append(s.probe, "-f", "ivf", "-c:v", "hevc")
	default:
		s.probe = append(s.probe, "-f", "ivf")
	}
	if s.format != nil {
		options, filters := lookOf(s.format.Look)
		s.probe, s.before = append(s.probe, options...), filters
	}
	shape := shapeOf(first)
	shape.rate, s.scaling = rate, scaling{}
	if shape.width > 0 && s.format == nil { // any other's pictures may be what is recorded
		s.scaling = s.scalingFor(shape)
	}
	// Hardware and threads tell less of a damaged picture, so they are only for streams that we check ourselves.
	if shape.width > 0 && !s.Unchecked {
		if s.Hardware != "" {
			s.probe = append(s.probe, "-hwaccel", s.Hardware)
		}
		s.frameThreads = max(s.frameThreads, shape.frameThreads())
	}
	s.feed = func(d *decoder, stdin io.Writer) error { return d.feed(stdin, first, next) }
	return s
}

// lookOf returns ffmpeg's options for the decoder, and the filters after it, that say what a container has said.
func lookOf(look container.Look) (options []string, filters string) {
	if look.FullRange {
		options = append(options, "-color_range", "pc")
	}
	if look.Matrix != "" {
		options = append(options, "-colorspace", look.Matrix)
	}
	if look.Fields != "" {
		options = append(options, "-field_order", look.Fields)
	}
	if width, height := look.Aspect[0], look.Aspect[1]; width > 0 && height > 0 && width != height {
		filters = fmt.Sprintf("setsar=%d/%d:max=10000,", width, height)
	}
	return options, filters + [...]string{"", "transpose=clock,", "hflip,vflip,", "transpose=cclock,"}[look.Turns]
}

// framer takes a stream's first unit, and writes what comes before it. It returns what writes each unit.
func (d *decoder) framer(stdin io.Writer, first ingest.Unit) (write func(ingest.Unit) error) {
	if fourCCs[first.Codec] == "" {
		stdin.Write(container.NUTHeader(first.Format, ticksPerSecond)) // if a write fails, so does the next
		return func(u ingest.Unit) error {
			stdin.Write(container.NUTFrame(d.serials.next(u.PTS), u.Key, len(u.Data)))
			_, err := stdin.Write(u.Data)
			return err
		}
	}
	stdin.Write(ivfHeader(fourCCs[first.Codec], 0, 0))
	if blank := blanks[first.Codec]; blank != "" {
		writeIVF(stdin, nil, serialTicks(0), []byte(strings.Repeat(blank, 10)))
	}
	return func(u ingest.Unit) error {
		return writeIVF(stdin, nil, d.source.scaling.mark(d.serials.next(u.PTS)), u.Data)
	}
}

// feed returns why the stream ended, or nil if ffmpeg did.
func (d *decoder) feed(stdin io.Writer, u ingest.Unit, next func(context.Context) (ingest.Unit, error)) (err error) {
	v := vetting{follower: follower{codec: string(u.Codec)}}
	for write := d.framer(stdin, u); err == nil; u, err = next(d.Life) {
		if u.Format != d.source.format || u.Format != nil && string(u.Codec) != v.codec {
			return errOtherFormat
		}
		if string(u.Codec) != v.codec {
			d.Kill(errOtherCodec)
			return nil
		}
		if d.awaitVetted(); u.Key {
			d.awaitCatchingUp()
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
		if write(u) != nil {
			return nil
		}
		d.feeding.Store(false)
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
		u.DTS = v.order.next(u.PTS, d.bRun.Load() > 0 || u.Codec == ingest.MPEG4 && isBVOP(u.Data))
	}
	v.guesses = u.NoDTS || u.Format != nil && u.Format.Unordered
	d.untimed.Store(u.Untimed)
	d.heedFormat(u)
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
	d.multipart.Store(u.Untimed && !u.Unmarked)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Held = d.reordered()
	d.damage.Packet(u.PTS, u.Key, d.gradual.Load())
	if d.holding.Packet(u.DTS, u.PTS); u.Key {
		d.keyframeAt = time.Now()
	}
}

// awaitCatchingUp holds a keyframe back from a decoder that goes over recorded pictures, until that has given its first.
// It may complain of what its first keyframe lacks, which must not be held against the new pictures.
func (d *decoder) awaitCatchingUp() {
	const look = time.Millisecond
	givesOne := d.packets.Load() > int64(d.reordered()+d.source.frameThreads+1)
	for waited := time.Duration(0); d.source.catchesUp && givesOne && d.turns.Load() == 0 && waited < connectPatience/4; waited += look {
		if !d.Pause(look) {
			return
		}
	}
}

// drainDamaged lets the decoder finish with damaged pictures before a keyframe goes in.
// Its complaints name no picture, so they would be held against that too.
func (d *decoder) drainDamaged() {
	// Only looks at which it rests count, so that neither its want of a core nor ours passes for its having finished.
	const look, starting, decoding = 2 * time.Millisecond, 250, 25
	for turns, rests := d.turns.Load(), 0; ; rests++ {
		d.mu.Lock()
		drained := !d.damage.Broken() || d.damage.Inside() == 0
		d.mu.Unlock()
		if drained {
			return
		}
		now := d.turns.Load()
		unasked := now > 0 && now%2 == 0
		if now != turns || unasked || !allAsleep(d.Process.Pid) {
			turns, rests = now, 0
		}
		if rests > starting || turns > 0 && rests > decoding || !d.Pause(look) {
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
