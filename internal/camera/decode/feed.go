package decode

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// Units are fed to ffmpeg as IVF, or as NUT if their codec needs a header. Both give each picture's length and
// timestamp. So ffmpeg has nothing to probe for, and holds no picture back to find its end.

// FourCCs name the codecs that are fed as IVF.
var FourCCs = map[ingest.Codec]string{
	ingest.H264: "H264", ingest.H265: "HEVC", ingest.AV1: "AV01", ingest.VP8: "VP80", ingest.VP9: "VP90",
	ingest.MPEG2: "MPG2", ingest.MPEG4: "FMP4", ingest.MJPEG: "MJPG", ingest.Sorenson: "FLV1",
}

// Blanks hold no picture, and are all that ffmpeg's probe is given. If that saw B-frames it would make up decoding timestamps.
var Blanks = map[ingest.Codec]string{ingest.H264: startCode + "\x0a\x80\x80", ingest.H265: startCode + "\x48\x01", ingest.MPEG2: startCode + "\xb2\x80"}

// fedBy returns the input for a decoder of units that come at about that rate. It asks next for those after the first.
func (s Input) fedBy(next func(context.Context) (ingest.Unit, error), rate float64) Input {
	s.Probe = strings.Fields("-probesize 32 -analyzeduration 0 -fflags +noparse")
	switch {
	case FourCCs[s.Codec] == "":
		s.Probe = append(s.Probe, "-f", "nut", "-c:v", string(s.Codec))
	case s.Codec == ingest.H265: // older versions have no tag for it
		s.Probe = append(s.Probe, "-f", "ivf", "-c:v", "hevc")
	default:
		s.Probe = append(s.Probe, "-f", "ivf")
	}
	if s.Format != nil {
		options, filters := lookOf(s.First)
		s.Probe, s.before = append(s.Probe, options...), s.Format.Recolouring()+filters
	}
	shape := ShapeOf(s.First)
	shape.Rate, s.scaling = rate, scaling{}
	if shape.Width > 0 && s.Format == nil { // any other's pictures may be what is recorded
		s.scaling = s.scalingFor(shape)
	}
	// Hardware and threads tell less of a damaged picture, so they are only for streams that we check ourselves.
	if shape.Width > 0 && !s.Unchecked {
		if s.Hardware != "" {
			s.Probe = append(s.Probe, "-hwaccel", s.Hardware)
		}
		s.FrameThreads = max(s.FrameThreads, shape.FrameThreads())
	}
	if s.Joins { // to scale the pictures until now and bring them here would take as long again as to decode them
		s.before = fmt.Sprintf("select='lt(t,%f)',", float64(serialTicks(s.BuiltOn)-serialStep/2)/container.TicksPerSecond) + s.before
	}
	s.next = next
	return s
}

// lookOf returns ffmpeg's options for the decoder, and the filters after it, that say what a container has said.
func lookOf(first ingest.Unit) (options []string, filters string) {
	look := first.Format.Look
	if look.FullRange {
		options = append(options, "-color_range", "pc")
	}
	if look.Matrix != "" {
		options = append(options, "-colorspace", look.Matrix)
	}
	if look.Fields != "" {
		options = append(options, "-field_order", look.Fields)
	}
	turn := [...]string{"", "transpose=clock,", "hflip,vflip,", "transpose=cclock,"}[look.Turns]
	wide, high := look.Aspect[0], look.Aspect[1]
	aspect := fmt.Sprintf("%d/%d", wide, high)
	if first.Codec == ingest.H264 { // Explicit has had the decoder turn its pictures, and their pixels with them
		coded := ShapeOf(first)
		turned := fmt.Sprintf("if(eq(w,h),%d,lt((w-h)*(%d),0))", look.Turns%2, coded.Width-coded.Height)
		turn, aspect = "", fmt.Sprintf("'if(%s,%d/%d,%s)'", turned, high, wide, aspect)
	}
	if wide > 0 && high > 0 && wide != high {
		filters = "setsar=" + aspect + ":max=10000,"
	}
	return options, filters + turn
}

// framer takes a stream's first unit, and writes what comes before it. It returns what writes each unit.
func (d *Decoder) framer(stdin io.Writer, first ingest.Unit, explicit *Explicit) (write func(ingest.Unit) error) {
	if FourCCs[first.Codec] == "" {
		stdin.Write(container.NUTHeader(first.Format, container.TicksPerSecond)) // if a write fails, so does the next
		return func(u ingest.Unit) error {
			stdin.Write(container.NUTFrame(d.serials.next(u.PTS), u.Key, len(u.Data)))
			_, err := stdin.Write(u.Data)
			return err
		}
	}
	stdin.Write(container.IVFHeader(FourCCs[first.Codec], 0, 0))
	if blank := Blanks[first.Codec]; blank != "" {
		container.WriteIVF(stdin, nil, serialTicks(0), []byte(strings.Repeat(blank, 10)))
	}
	return func(u ingest.Unit) error {
		return container.WriteIVF(stdin, nil, d.Input.scaling.mark(d.serials.next(u.PTS), u.PTS), explicit.Data(u))
	}
}

// feed returns why the stream ended, or nil if ffmpeg did.
func (d *Decoder) feed(stdin io.Writer, u ingest.Unit, next func(context.Context) (ingest.Unit, error)) (err error) {
	var explicit Explicit
	units := lookahead[ingest.Unit]{next: next}
	markDue := d.Input.Units != nil && !d.Input.Units.Unmarked() // with the first, for all that is known
	for write := d.framer(stdin, u, &explicit); err == nil; u, err = units.read(d.Life) {
		if u.Format != d.Input.Format || u.Format != nil && u.Codec != d.Input.Codec {
			return source.ErrOtherFormat
		}
		if u.Codec != d.Input.Codec {
			d.Kill(source.ErrOtherCodec)
			return nil
		}
		if !d.Input.scaling.suits(u) {
			return errOtherColours
		}
		explicit.Foresee(u, markDue, func() (ingest.Unit, error) { return units.peek(d.Life) })
		markDue = false
		if d.awaitVetted(); u.Key {
			d.awaitCatchingUp()
			d.drainDamaged()
		}
		d.vetting.Lock()
		go func(u ingest.Unit) { // which takes about as long as to decode it
			defer d.vetting.Unlock()
			if err := d.TryAdd(u); err != nil {
				d.hungUp.Store(&err)
				d.Kill(err)
			}
		}(u)
		if u.Lost && d.Input.Joins && d.Input.Units.SkippedTo.Load() > 0 { // a newer keyframe has replaced those that were only to be built on
			d.serials.pass(d.Input.BuiltOn)
		}
		d.feeding.Store(true)
		if write(u) != nil {
			return nil
		}
		d.feeding.Store(false)
	}
	return err
}

// awaitVetted returns once all is known of the units that have gone in.
func (d *Decoder) awaitVetted() {
	d.vetting.Lock()
	defer d.vetting.Unlock()
}

// awaitCatchingUp holds a keyframe back from a decoder that goes over recorded pictures, until that has given its first.
// It may complain of what its first keyframe lacks, which must not be held against the new pictures.
func (d *Decoder) awaitCatchingUp() {
	const look = time.Millisecond
	givesOne := d.Packets.Load() > int64(d.Reordered()+d.Input.FrameThreads+1)
	for waited := time.Duration(0); d.Input.CatchesUp && givesOne && d.turns.Load() == 0 && waited < source.ConnectPatience/4; waited += look {
		if !d.Pause(look) {
			return
		}
	}
}

// drainDamaged lets the decoder finish with damaged pictures before a keyframe goes in.
// Its complaints name no picture, so they would be held against that too.
func (d *Decoder) drainDamaged() {
	// Only looks at which it rests count, so that neither its want of a core nor ours passes for its having finished.
	const look, starting, decoding = 2 * time.Millisecond, 250, 25
	for turns, rests := d.turns.Load(), 0; ; rests++ {
		if d.Drained() {
			return
		}
		now := d.turns.Load()
		unasked := now > 0 && now%2 == 0
		if now != turns || unasked || !ffmpeg.AllAsleep(d.Process.Pid) {
			turns, rests = now, 0
		}
		if rests > starting || turns > 0 && rests > decoding || !d.Pause(look) {
			return
		}
	}
}
