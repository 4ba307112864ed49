package camera

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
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
	pipe, err := os.OpenFile(s.Name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if l.present = nil; err != nil && s.keeping { // as for a socket
		return s.spoolSocket(ctx)
	} else if err != nil {
		return s.decode(ctx, new(tap.Tap), func(*child) {})
	}
	codec, start, err := s.awaitCodec(ctx, pipe)
	switch {
	case (codec == ingest.H264 || codec == ingest.H265) && (s.keeping || ingest.IsFLV(start)):
		l.pipe, _ = pipe.Stat()
		return s.readPipe(ctx, pipe)
	case len(start) == 0:
	case l.sets == nil:
		if err := skipToSets(ctx, pipe); err != nil {
			time.AfterFunc(handover, func() { pipe.Close() })
			return nil, err
		}
	case codec == "" && goesOn(start) && !l.sets.failed:
		return s.decodeAfter(ctx, l.sets, pipe)
	default:
		l.sets.failed = false
	}
	if s.keeping && len(start) > 0 {
		return s.spoolPipe(ctx, nil, pipe)
	}
	time.AfterFunc(time.Second, func() { pipe.Close() }) // by when it has another reader, so that its writer is not killed
	if err != nil {
		return nil, err
	}
	return s.decode(ctx, new(tap.Tap), func(*child) {})
}

func (s Source) readPipe(ctx context.Context, pipe *os.File) (*decoder, error) {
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
func (s Source) awaitCodec(ctx context.Context, pipe *os.File) (ingest.Codec, []byte, error) {
	const look, mostBytes, mostLooks = 10 * time.Millisecond, 16 << 10, 100
	for looks, waited := 0, time.Duration(0); ctx.Err() == nil; waited += look {
		start, _ := peekAt(pipe, mostBytes)
		if len(start) > 0 {
			looks++
		} else if s.ended() {
			return "", nil, nil
		} else if waited > connectPatience {
			return "", nil, errSilent
		}
		if codec, undecided := ingest.CodecAt(start); !undecided || looks > mostLooks || len(start) == mostBytes {
			return codec, start, nil
		}
		time.Sleep(look)
	}
	return "", nil, ctx.Err()
}
