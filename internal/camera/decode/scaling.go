package decode

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// scaling is how a decoder's pictures are made ready for the encoders. The zero scaling suits any source.
// journal/scaling-for-the-wanted-layers.md has what each field saves.
type scaling struct {
	// colours are the stream's. A quick filter converts BT.709.
	colours
	// alone says that one thread keeps up, where several would spend time waking each other.
	alone bool
	// halves, if set, is asked for each unit whether its picture may have half the width and height, since no wanted layer needs more.
	halves func() bool
}

// scalingFor returns the cheapest for a stream of H.264 or H.265 that the source's decoder is fed.
func (s Input) scalingFor(stream Shape) scaling {
	sc := scaling{colours: stream.colours, alone: stream.frameThreads() <= 1}
	ladder := s.Ladder.OrUsual()
	largest, _ := ladder.Top().Size(stream.Width, stream.Height)
	smallest, _ := ladder[0].Size(stream.Width, stream.Height)
	if largest >= 2*smallest && runtime.GOOS != "windows" { // which can give a child no other pipe
		sc.halves = s.HalfSuffices
	}
	return sc
}

// errOtherColours ends a decoder that has the quick filter. In ffmpeg 5.1 that garbles every picture after a change of matrix or range.
var errOtherColours error = ffmpeg.Verdict("it has changed its colours")

// suits reports whether the unit's picture can be converted.
func (sc scaling) suits(u ingest.Unit) bool {
	if !sc.bt709 || !u.Key {
		return true
	}
	shape := ShapeOf(u)
	return shape.Width == 0 || shape.colours == sc.colours
}

// filter returns what makes a decoded picture fit the top layer, or half of that.
func (sc scaling) filter(top encode.Layer, halved bool) string {
	colours := encode.AnyColours
	if sc.bt709 {
		colours = encode.Bt709Colours
	}
	if halved {
		return encode.Shrink(top, 2, "area") + colours
	}
	return encode.Shrink(top, 1, top.Method()) + colours
}

// mark takes a unit's serial number, which is even, and makes it odd if the unit's picture is to be halved. ffmpeg takes no command
// while it is fed, and a filter's size is fixed. So there are two chains of filters, each with its own pipe, and that number chooses.
func (sc scaling) mark(ticks int64) int64 {
	if sc.halves != nil && sc.halves() {
		return ticks + 1
	}
	return ticks
}

// outputs returns ffmpeg's arguments for scaling one of its input's streams, and writing the pictures.
func (s Input) outputs(video string) (args []string) {
	// Each picture keeps its own size, and threads to write it would hold it back.
	write := func(stream, pipe string) []string {
		return strings.Fields("-map " + stream + " -noautoscale -threads 1 -f rawvideo -fps_mode passthrough -enc_time_base 1:1000 -flush_packets 1 " + pipe)
	}
	if s.scaling.alone {
		args = strings.Fields("-filter_threads 1 -filter_complex_threads 1")
	}
	if s.scaling.halves == nil {
		return slices.Concat(args, []string{"-vf", s.filters() + printStamps(0)}, write(video, "pipe:1"))
	}
	top := s.Ladder.Top()
	graph := fmt.Sprintf("[%s]%sselect=outputs=2:expr='1+mod(pts,2)'[even][odd];[even]%s[whole];[odd]%s[half]",
		video, s.before, s.scaling.filter(top, false)+printStamps(0), s.scaling.filter(top, true)+printStamps(halvedFlag))
	return slices.Concat(args, []string{"-filter_complex", graph}, write("[whole]", "pipe:1"), write("[half]", "pipe:3"))
}

// A printed timestamp is shifted left, to make room for what else is known of its picture.
const (
	interlacedFlag = 1 << iota
	halvedFlag
	flagBits = iota
)

// printStamps returns the filters that announce each picture. Raw video has no room for timestamps or sizes, so they come with the log.
// A filter prints them, since a muxer would hold timestamps still when they go back. The size is that of a box round all that is above the blackest black.
func printStamps(flags int) string {
	return fmt.Sprintf(`,metadata=delete,limiter=min=1:planes=1,bbox=min_val=0,settb=AVTB,setpts=%d*PTS+%d+INTERLACED,`+
		`metadata=print:direct=1:file='pipe\:2',setpts=N*1000`, 1<<flagBits, flags)
}

// openHalves gives ffmpeg the pipe for halved pictures, if it makes any. The caller closes ffmpeg's end once that has started.
func (d *Decoder) openHalves() error {
	if d.Input.scaling.halves == nil {
		return nil
	}
	ours, theirs, err := os.Pipe()
	if err == nil {
		d.halves, d.pipes, d.ExtraFiles = bufio.NewReader(ours), append(d.pipes, ours, theirs), []*os.File{theirs}
	}
	return err
}

// pipeOf returns where the pixels of a picture that has been announced are to be read.
func (d *Decoder) pipeOf(p *Picture) *bufio.Reader {
	if p.halved {
		return d.halves
	}
	return d.pictures
}

// sized takes the size of a picture that is announced. A halved one stands for a whole one that may have been rounded the other way.
func (d *Decoder) sized(p *Picture) {
	const rounding = 8
	switch {
	case !p.halved:
		d.Width, d.Height = p.width, p.height
	case max(2*p.width-d.Width, d.Width-2*p.width, 2*p.height-d.Height, d.Height-2*p.height) > rounding:
		d.Width, d.Height = 2*p.width, 2*p.height
	}
}
