package camera

import (
	"cmp"
	"context"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pipe"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// What ffmpeg has read dies with it, and it keeps FLV's later headers to itself. So a pipe that brings
// H.264 or H.265 is read by package ingest, as a link is, if that is in FLV, or in MPEG-TS that is recorded.

// decodePipe looks at what a pipe brings, and starts a decoder for that.
func (s Source) decodePipe(ctx context.Context) (*decoder, error) {
	l := s.line
	if c := l.present; c != nil && !c.over() {
		if named, err := os.Stat(s.Name); err != nil || os.SameFile(named, l.pipe) || c.silence() < time.Second {
			return c.decode(ctx, s)
		}
		c.hangUp() // another has taken its name
	}
	l.present = nil
	if s.keeping {
		return s.recordPipe(ctx)
	}
	pipe, err := os.OpenFile(s.Name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return s.decode(ctx, new(tap.Tap), func(*ffmpeg.Child) {})
	}
	peek := func(most int) []byte {
		start, _ := peekAt(pipe, most)
		return start
	}
	codec, start, err := s.awaitCodec(ctx, peek)
	switch {
	case (codec == ingest.H264 || codec == ingest.H265) && ingest.IsFLV(start):
		l.pipe, _ = pipe.Stat()
		return s.readPipe(ctx, pipe)
	case len(start) == 0:
	case l.sets == nil:
		if err := skipToSets(ctx, peek, pipe); err != nil {
			time.AfterFunc(handover, func() { pipe.Close() })
			return nil, err
		}
	case codec == "" && goesOn(start) && !l.sets.failed:
		return s.decodeAfter(ctx, l.sets, pipe)
	default:
		l.sets.failed = false
	}
	time.AfterFunc(time.Second, func() { pipe.Close() }) // by when it has another reader, so that its writer is not killed
	if err != nil {
		return nil, err
	}
	return s.decode(ctx, new(tap.Tap), func(*ffmpeg.Child) {})
}

// recordPipe is decodePipe for one that is recorded. No ffmpeg opens that, on any system.
func (s Source) recordPipe(ctx context.Context) (*decoder, error) {
	l := s.line
	if l.held != nil && l.held.Stale() {
		l.held.Close()
		l.held = nil
	}
	if l.held == nil {
		held, err := pipe.Open(s.Name)
		if err != nil { // as for a socket
			return s.spoolSocket(ctx)
		}
		l.held = held
		context.AfterFunc(ctx, held.Close)
	}
	codec, start, err := s.awaitCodec(ctx, l.held.Peek)
	switch {
	case len(start) == 0:
		return nil, cmp.Or(err, ffmpeg.InWords(io.EOF))
	case codec == ingest.H264 || codec == ingest.H265:
		l.pipe, _ = os.Stat(s.Name)
		return s.readPipe(ctx, l.held.Reader())
	case l.sets == nil:
		if err := skipToSets(ctx, l.held.Peek, l.held.Reader()); err != nil {
			return nil, err
		}
	case codec == "" && goesOn(start) && !l.sets.failed:
		d, err := s.after(l.sets).spoolPipe(ctx, l.sets.prefix(), l.held)
		l.sets.failed = err != nil
		return d, err
	default:
		l.sets.failed = false
	}
	return s.spoolPipe(ctx, nil, l.held)
}

func (s Source) readPipe(ctx context.Context, pipe io.ReadCloser) (*decoder, error) {
	stream, err := ingest.OpenPipe(ctx, ingest.Config{Observe: s.observers.unit, Telemetry: s.observers.telemetry, Lost: s.lost, Spare: s.spare}, pipe)
	if err == nil {
		s.line.present, err = s.take(ctx, stream)
	}
	if err != nil {
		return nil, err
	}
	return s.line.present.decode(ctx, s)
}

// awaitCodec returns that of the MPEG-TS or FLV which a pipe brings, or none for any other format, and its first bytes. It takes nothing out of it.
func (s Source) awaitCodec(ctx context.Context, peek func(most int) []byte) (ingest.Codec, []byte, error) {
	const look, mostBytes, mostLooks = 10 * time.Millisecond, 16 << 10, 100
	for looks, waited := 0, time.Duration(0); ctx.Err() == nil; waited += look {
		start := peek(mostBytes)
		if len(start) > 0 {
			looks++
		} else if s.ended() {
			return "", nil, nil
		} else if waited > connectPatience {
			return "", nil, ffmpeg.ErrSilent
		}
		if codec, undecided := ingest.CodecAt(start); !undecided || looks > mostLooks || len(start) == mostBytes {
			return codec, start, nil
		}
		time.Sleep(look)
	}
	return "", nil, ctx.Err()
}
