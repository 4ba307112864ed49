package decode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// Output says what a decoder's pictures are for.
type Output struct {
	Ladder encode.Ladder
	// halfSuffices, if set, reports whether no layer that is wanted now needs more than half the top layer's width and height.
	HalfSuffices func() bool
	// GlanceSuffices, if set, takes the timestamp of each unit, and reports whether no layer will be made of its picture.
	GlanceSuffices func(stamp time.Duration) bool
}

// Input is all that one decoder is started with.
type Input struct {
	source.Feed
	Output
	scaling      scaling
	Probe        []string      // ffmpeg's options for reading what it is fed
	FrameThreads int           // pictures that are decoded at once
	before       string        // filters that come first
	From         time.Duration // where a file is resumed
	bookmark     *bookmark     // if it is a file that is recorded
	rewrites     bool          // it is a file that its survey has found to need that
	rewritten    *Rewritten
	// next gives the units after the first. It is nil if ffmpeg opens the source.
	next func(context.Context) (ingest.Unit, error)
}

// InputOf takes a feed whose units come at about that rate.
func InputOf(f source.Feed, o Output, rate float64) Input {
	s := Input{Feed: f, Output: o}
	if f.Units != nil {
		s = s.fedBy(f.Units.Read, rate)
	}
	return s
}

// open returns ffmpeg's arguments for reading it, and any bytes for its standard input. It adds the filters that those need.
func (s *Input) open(ctx context.Context, patience time.Duration) (input []string, stdin io.ReadCloser, err error) {
	seek, skip := s.skipping()
	switch {
	case s.rewrites:
		ctx, giveUp := context.WithCancelCause(ctx)
		defer ffmpeg.NewWatchdog(patience, func() { giveUp(ffmpeg.ErrSilent) }).Stop()
		if s.rewritten, err = OpenRewritten(ctx, s.Source, seek, seek == 0); err != nil {
			return nil, nil, ffmpeg.InWords(err)
		}
		input, s.before = s.rewritten.Input()
	case seek > 0:
		input = []string{"-ss", fmt.Sprintf("%dus", seek.Microseconds()), "-i", "file:" + s.Name}
	default:
		if stdin, input = s.repeat(); input == nil {
			input = s.args()
		} else if stdin == nil {
			s.before = closeGaps
		}
	}
	if s.rewritten == nil || s.rewritten.first.Codec != ingest.H265 { // or some of its parts name their own
		s.before += s.FileColours()
	}
	s.before += skip
	return input, stdin, nil
}

// video returns ffmpeg's name for the stream to decode.
func (s Input) video() string {
	if s.rewrites {
		return source.FirstVideo
	}
	return source.BestVideoOfFile(s.Name)
}

// args returns ffmpeg's arguments for reading it.
func (s Input) args() []string {
	switch {
	case s.next != nil:
	case s.Name == "test", s.Device():
		return s.DeviceInput()
	default:
		return []string{"-stream_loop", "-1", "-i", "file:" + s.Name}
	}
	var options []string
	switch {
	case s.FrameThreads > 1:
		options = append(options, "-thread_type", "frame", "-threads", strconv.Itoa(s.FrameThreads))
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
	return slices.Concat(options, s.Probe, []string{"-copyts", "-fpsprobesize", "0", "-i", "pipe:0"})
}

// Decoders starts one after another on a source.
type Decoders struct {
	Line     *source.Line
	Output   Output
	bookmark bookmark
	survey   *survey // if the source is a file
}

// Open returns when the next one's first picture is there.
func (o *Decoders) Open(ctx context.Context) (*Decoder, error) {
	f, err := o.Line.Next(ctx)
	if err != nil {
		return nil, err
	}
	s := InputOf(f, o.Output, encode.MaxRate)
	if f.Keeping {
		s.bookmark = &o.bookmark
	}
	isFile := f.Units == nil && f.File() != nil
	s.rewrites = isFile && o.surveyed(ctx, f.Source).verdict()
	var d *Decoder
	if o.bookmark.wanted {
		d, err = s.resumeFile(ctx)
	} else {
		d, err = s.Start(ctx, source.ConnectPatience)
	}
	if err == nil && isFile && !s.rewrites {
		go o.survey.watch(d)
	}
	return d, err
}

// surveyed returns the survey of a file as it is now.
func (o *Decoders) surveyed(ctx context.Context, s source.Source) *survey {
	if o.survey != nil {
		if !s.Written(o.survey.file) {
			return o.survey
		}
		o.survey.stop()
	}
	o.survey = startSurvey(ctx, s)
	return o.survey
}

// Resumes takes why one has ended, and reports whether the next is to go on at once.
func (o *Decoders) Resumes(why error) bool {
	return o.Line.Resumes(why) || (errors.Is(why, ffmpeg.ErrCrashed) || why == ffmpeg.ErrSilent) && o.bookmark.want()
}

// filters returns what is done to each picture.
func (s Input) filters() string {
	fit := s.before + s.scaling.filter(s.Ladder.Top(), whole)
	if s.Name == "test" {
		return fit + "," + source.PatternsPace
	}
	return fit
}

// needsPace reports whether it has none of its own. It is given one after decoding:
// a decoder holds pictures back, and lets them all go at the end of a file.
func (s Input) needsPace() bool {
	return !s.Streamed() && !s.Device() && s.Name != "test"
}
