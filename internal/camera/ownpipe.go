package camera

import (
	"context"
	"os"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// What ffmpeg has read dies with it. So a recorded pipe that brings H.264 or H.265 in MPEG-TS is read by package ingest, as a link is.

// decodePipe looks at what a pipe brings, and starts a decoder for that.
func (s Source) decodePipe(ctx context.Context) (*decoder, error) {
	if c := s.line.present; c != nil && !c.over() {
		return c.decode(ctx, s)
	}
	pipe, err := os.OpenFile(s.Name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if s.line.present = nil; err != nil { // as for a socket
		return s.decode(ctx, new(tap.Tap), func(*child) {})
	}
	codec, err := s.awaitCodec(ctx, pipe)
	if codec == "" {
		time.AfterFunc(time.Second, func() { pipe.Close() }) // by when it has another reader, so that its writer is not killed
		if err != nil {
			return nil, err
		}
		return s.decode(ctx, new(tap.Tap), func(*child) {})
	}
	if codec != ingest.H264 && codec != ingest.H265 {
		return s.spoolPipe(ctx, pipe)
	}
	stream, err := ingest.OpenPipe(ctx, ingest.Config{Observe: s.observers.unit, Telemetry: s.observers.telemetry}, pipe)
	if err == nil {
		s.line.present, err = s.take(ctx, stream)
	}
	if err != nil {
		return nil, err
	}
	return s.line.present.decode(ctx, s)
}

// awaitCodec returns that of the MPEG-TS which a pipe brings, or none for any other format. It takes nothing out of it.
func (s Source) awaitCodec(ctx context.Context, pipe *os.File) (ingest.Codec, error) {
	const look, mostBytes, mostLooks = 10 * time.Millisecond, 16 << 10, 100
	for looks, waited := 0, time.Duration(0); ctx.Err() == nil; waited += look {
		start, _ := peekAt(pipe, mostBytes)
		if len(start) > 0 {
			looks++
		} else if s.ended() {
			return "", nil
		} else if waited > connectPatience {
			return "", errSilent
		}
		if codec, undecided := ingest.CodecAt(start); !undecided || looks > mostLooks || len(start) == mostBytes {
			return codec, nil
		}
		time.Sleep(look)
	}
	return "", ctx.Err()
}
