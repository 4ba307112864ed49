// Package remux has ffmpeg take the video out of a source that the agent cannot read by itself. That ffmpeg decodes nothing, so no picture can end it.
package remux

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// Packet is one with all that ffmpeg says of it.
type Packet struct {
	container.Packet
	Format *container.Format
	// Untimed says that ffmpeg has only counted the pictures.
	Untimed bool
	// Sum is a checksum of its Data.
	Sum uint32
	// Hidden says that an edit list leaves its picture out, though others may be built on it.
	Hidden bool
	// Placed is its place among the others, which is its PTS if its container gives each packet one, and else its DTS. It never begins again.
	Placed, Duration time.Duration
	// Header, if set, takes the place of its Format's Extra from here on.
	Header []byte
}

// Source is what ffmpeg opens.
type Source struct {
	// Input returns ffmpeg's arguments up to the source's name, given its options for finding the streams, and any text for its standard input.
	Input func(probe []string) (args []string, text string)
	// Video is ffmpeg's name for the stream, if that is not the first video.
	Video string
	// Encoding replaces "-c copy", for a source that gives ffmpeg no packets.
	Encoding string
	// Env is ffmpeg's environment, if that is not ours.
	Env []string
	// Headers has each new header of H.264 passed on, if its container has those beside the packets. No other codec is then read.
	Headers bool
}

// probes are tried in turn, since ffmpeg goes on only if it has found the pictures' size. Each takes all its time if it waits for sound.
var probes = []string{"-analyzeduration 500000", "-analyzeduration 2000000 -probesize 100000000", "-analyzeduration 15000000 -probesize 100000000"}

// ErrNoKeyframe says that even the longest probe has not found the pictures' size.
var ErrNoKeyframe error = ffmpeg.Verdict("it sent no keyframe")

// output has each packet written after a line that describes it, and after the codec's own header.
// One muxer writes both, so they keep their order in one pipe.
const output = "-copyinkf -copytb 1 -bsf:v dump_extra=freq=e -f tee [f=framecrc:flush_packets=1]pipe:1|[f=data:flush_packets=1]pipe:1"

// outputWithHeaders has FLV's tags in place of bare packets, since that muxer writes each new header.
const outputWithHeaders = "-copyinkf -copytb 1 -tag:v 7 -f tee [f=framecrc:flush_packets=1]pipe:1|" +
	"[f=flv:onfail=abort:flvflags=no_metadata+no_duration_filesize+no_sequence_end:flush_packets=1]pipe:1"

// Read gives emit each packet until ctx ends. It returns io.EOF at the source's end, or ffmpeg.ErrCrashed.
func (s Source) Read(ctx context.Context, emit func(Packet)) error {
	return probing(func(probe []string) error {
		args, text := s.Input(probe)
		return s.run(ctx, args, func(_ context.Context, stdin io.Writer) { io.WriteString(stdin, text) }, emit)
	})
}

func probing(try func(probe []string) error) (err error) {
	for _, probe := range probes {
		if err = try(strings.Fields(probe + " -fpsprobesize 0")); err != ErrNoKeyframe {
			break
		}
	}
	return err
}

// run runs one ffmpeg to its end. If a write fails, ffmpeg has the better account of why.
func (s Source) run(ctx context.Context, input []string, feed func(life context.Context, stdin io.Writer), emit func(Packet)) error {
	muxing := output
	if s.Headers {
		muxing = outputWithHeaders
	}
	outputs := strings.Fields("-map " + cmp.Or(s.Video, "0:v:0") + " " + cmp.Or(s.Encoding, "-c copy") + " " + muxing)
	child := ffmpeg.New(ctx, time.Hour, slices.Concat(strings.Fields(ffmpeg.LogAll), input, outputs)...)
	child.Watchdog.Stop() // a source may be silent for as long as its reader likes
	child.Env, child.Stderr = s.Env, nil
	stdin, inErr := child.StdinPipe()
	stdout, outErr := child.StdoutPipe()
	stderr, logErr := child.StderrPipe()
	if err := errors.Join(inErr, outErr, logErr, child.Start()); err != nil {
		return child.Close(err)
	}
	fed := make(chan struct{})
	go func() {
		defer close(fed)
		defer stdin.Close()
		feed(child.Life, stdin)
	}()
	log := readLog(stderr, child)
	err := (&packets{from: bufio.NewReaderSize(stdout, 64<<10), log: log, tagged: s.Headers}).read(emit)
	crashed := ffmpeg.IsEnd(err) && child.Crashed()
	child.Kill(err)
	<-log.ended
	err = child.Close(err)
	<-fed
	switch {
	case crashed:
		return ffmpeg.ErrCrashed
	case strings.Contains(child.LastWords.String(), "dimensions not set"):
		return ErrNoKeyframe
	case child.ProcessState.Success():
		return io.EOF
	}
	return err
}
