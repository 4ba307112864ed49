package camera

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// output says what a decoder's pictures are for.
type output struct {
	ladder Ladder
	// halfSuffices, if set, reports whether no layer that is wanted now needs more than half the top layer's width and height.
	halfSuffices func() bool
}

// input is all that one decoder is started with.
type input struct {
	source.Feed
	output
	scaling      scaling
	probe        []string      // ffmpeg's options for reading what it is fed
	frameThreads int           // pictures that are decoded at once
	before       string        // filters that come first
	from         time.Duration // where a file is resumed
	bookmark     *bookmark     // if it is a file that is recorded
	// next gives the units after the first. It is nil if ffmpeg opens the source.
	next func(context.Context) (ingest.Unit, error)
}

// inputOf takes a feed whose units come at about that rate.
func inputOf(f source.Feed, o output, rate float64) input {
	s := input{Feed: f, output: o}
	if f.Units != nil {
		s = s.fedBy(f.Units.Read, rate)
	}
	return s
}

// args returns ffmpeg's arguments for reading it.
func (s input) args() []string {
	switch {
	case s.next != nil:
	case s.Name == "test", s.Device():
		return s.DeviceInput()
	default:
		return []string{"-stream_loop", "-1", "-i", "file:" + s.Name}
	}
	var options []string
	switch {
	case s.frameThreads > 1:
		options = append(options, "-thread_type", "frame", "-threads", strconv.Itoa(s.frameThreads))
	case s.Codec != ingest.H264:
		options = append(options, "-thread_type", "slice")
	default: // with a thread for each slice, H.264's decoder does not notice that part of a picture is missing
		options = append(options, "-threads", "1")
	}
	options = append(options, "-err_detect:v", "crccheck") // H.265 may carry each picture's MD5
	// Pictures that are built on a missing one are never sent, but they show that the source keeps pace while its keyframe is awaited.
	flags := "+output_corrupt"
	if s.Codec == ingest.AV1 { // or its decoder holds a picture for each of its threads
		flags += "+low_delay"
	}
	options = append(options, "-flags:v", flags, "-flags2:v", "+showall")
	return slices.Concat(options, s.probe, []string{"-copyts", "-fpsprobesize", "0", "-i", "pipe:0"})
}

// decoders starts one after another on a source.
type decoders struct {
	line     *source.Line
	output   output
	bookmark bookmark
}

// open returns when the next one's first picture is there.
func (o *decoders) open(ctx context.Context) (*decoder, error) {
	f, err := o.line.Next(ctx)
	if err != nil {
		return nil, err
	}
	s := inputOf(f, o.output, maxRate)
	if f.Keeping {
		s.bookmark = &o.bookmark
	}
	if o.bookmark.wanted {
		return s.resumeFile(ctx)
	}
	return s.decode(ctx, source.ConnectPatience)
}

// resumes takes why one has ended, and reports whether the next is to go on at once.
func (o *decoders) resumes(why error) bool {
	return o.line.Resumes(why) || (errors.Is(why, ffmpeg.ErrCrashed) || why == ffmpeg.ErrSilent) && o.bookmark.want()
}

// filters returns what is done to each picture. A source that has no pace of its
// own is given one after decoding: a decoder holds pictures back, and lets them
// all go at the end of a file.
func (s input) filters() string {
	fit := s.before + s.scaling.filter(s.ladder.top(), false)
	if s.Streamed() || s.Device() {
		return fit
	}
	if s.Name == "test" {
		return fit + "," + source.PatternsPace
	}
	return fit + ",realtime"
}
