package decode

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// scaling is how a decoder's pictures are made ready for the encoders. The zero scaling suits any source.
// journal/decisions/cameras/scaling-for-the-wanted-layers.md has what each field saves.
type scaling struct {
	// colours are the stream's. A quick filter converts BT.709.
	colours
	// alone says that one thread keeps up, where several would spend time waking each other.
	alone bool
	// halves, if set, is asked for each unit whether its picture may have half the width and height, since no wanted layer needs more.
	halves func() bool
	// glances, if that is set too, is asked first whether the picture will be encoded at all.
	glances func(stamp time.Duration) bool
}

// detail is how much of a picture is brought from ffmpeg.
type detail int

const (
	whole detail = iota
	half
	// A glance is a few pixels from all over the picture, by which a sharp still can be proved to be that one.
	glance
	details = iota
)

// chains returns how many details its pictures may have.
func (sc scaling) chains() int {
	switch {
	case sc.halves == nil:
		return 1
	case sc.glances == nil:
		return 2
	}
	return details
}

// scalingFor returns the cheapest for a stream of H.264 or H.265 that the source's decoder is fed.
func (s Input) scalingFor(stream Shape) scaling {
	sc := scaling{colours: stream.colours, alone: stream.FrameThreads() <= 1}
	ladder := s.Ladder.OrUsual()
	largest, _ := ladder.Top().Size(stream.Width, stream.Height)
	smallest, _ := ladder[0].Size(stream.Width, stream.Height)
	if largest >= 2*smallest && runtime.GOOS != "windows" { // which can give a child no other pipe
		sc.halves, sc.glances = s.HalfSuffices, s.GlanceSuffices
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

// filter returns what makes a decoded picture fit the top layer, or less.
func (sc scaling) filter(top encode.Layer, d detail) string {
	if d == glance {
		return "scale=96:56:flags=neighbor,format=yuv420p"
	}
	colours := encode.AnyColours
	if sc.bt709 {
		colours = encode.Bt709Colours
	}
	if d == half {
		return encode.Shrink(top, 2, "area") + colours
	}
	return encode.Shrink(top, 1, top.Method()) + colours
}

// Filters returns each that a picture of a stream with units may have been scaled by.
func Filters(top encode.Layer) (all []string) {
	for d := range detail(details) {
		all = append(all, scaling{}.filter(top, d), scaling{colours: colours{bt709: true}}.filter(top, d))
	}
	return all
}

// mark takes a unit's serial number, which is a multiple of four, and adds the detail that its picture is to have. ffmpeg takes no command
// while it is fed, and a filter's size is fixed. So each detail has a chain of filters with its own pipe, and that number chooses.
func (sc scaling) mark(ticks int64, stamp time.Duration) int64 {
	switch {
	case sc.halves == nil:
	case sc.glances != nil && sc.glances(stamp):
		return ticks + int64(glance)
	case sc.halves():
		return ticks + int64(half)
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
		return slices.Concat(args, []string{"-vf", s.filters() + printStamps(whole)}, write(video, "pipe:1"))
	}
	graph, chains := fmt.Sprintf("[%s]%sselect=outputs=%d:expr='1+mod(pts,4)'", video, s.before, s.scaling.chains()), ""
	var writes []string
	for d := range detail(s.scaling.chains()) {
		graph += fmt.Sprintf("[in%d]", d)
		chains += fmt.Sprintf(";[in%d]%s%s[out%[1]d]", d, s.scaling.filter(s.Ladder.Top(), d), printStamps(d))
		writes = append(writes, write(fmt.Sprintf("[out%d]", d), [details]string{"pipe:1", "pipe:3", "pipe:4"}[d])...)
	}
	return slices.Concat(args, []string{"-filter_complex", graph + chains}, writes)
}

// A printed timestamp is shifted left, to make room for its picture's detail, and below that for whether it is interlaced.
const flagBits = 3

// printStamps returns the filters that announce each picture. Raw video has no room for timestamps or sizes, so they come with the log.
// A filter prints them, since a muxer would hold timestamps still when they go back. The size is that of a box round all that is above the blackest black.
func printStamps(d detail) string {
	return fmt.Sprintf(`,metadata=delete,limiter=min=1:planes=1,bbox=min_val=0,settb=AVTB,setpts=%d*PTS+%d+INTERLACED,`+
		`metadata=print:direct=1:file='pipe\:2',setpts=N*1000`, 1<<flagBits, d<<1)
}

// openPipes gives ffmpeg one for each detail. The caller closes ffmpeg's ends once that has started.
func (d *Decoder) openPipes() (theirs []*os.File, err error) {
	open := ffmpeg.Pipe
	if d.Input.scaling.glances != nil { // its pictures are dated by their units, and not by how many are inside
		open = ffmpeg.WidePipeFrom
	}
	for n := range d.Input.scaling.chains() {
		ours, end, err := open()
		if err != nil {
			return theirs, err
		}
		d.pictures[n], d.pipes, theirs = bufio.NewReader(ours), append(d.pipes, ours), append(theirs, end)
	}
	d.Stdout, d.ExtraFiles = theirs[0], theirs[1:]
	return theirs, nil
}

// sized takes the size of a picture that is announced. A halved one stands for a whole one that may have been rounded the other way.
func (d *Decoder) sized(p *Picture) {
	const rounding = 8
	switch {
	case p.detail == glance:
	case p.detail == whole:
		d.Width, d.Height = p.width, p.height
	case max(2*p.width-d.Width, d.Width-2*p.width, 2*p.height-d.Height, d.Height-2*p.height) > rounding:
		d.Width, d.Height = 2*p.width, 2*p.height
	}
}
