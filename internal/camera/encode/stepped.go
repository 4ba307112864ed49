package encode

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// Stepped has one picture inside its ffmpeg at a time, so that none dies with it.
type Stepped struct {
	encoder
	ffmpeg   *ffmpeg.Child
	stdin    io.Writer
	frames   *bufio.Reader
	stamp    int64
	behindAt time.Time
}

// KeepUp has it spend bits in place of time, until it has not been behind for some minutes.
func (e *Stepped) KeepUp(behind bool) {
	if behind {
		e.behindAt = time.Now()
	}
	hurried := time.Since(e.behindAt) < 5*time.Minute
	if hurried == (e.options != nil) {
		return
	}
	e.Close(nil)
	if e.options = nil; hurried {
		e.options = func(bitrate units.Bitrate) string {
			return fmt.Sprintf("%s -preset ultrafast -threads 1 -b:v %d -maxrate %[2]d", codecs[e.codec].options(e.tuning(2*bitrate)), 2*bitrate)
		}
	}
}

// SteppedPicture is one that is raw or a JPEG, and whether it is to be a keyframe.
type SteppedPicture struct {
	I420, JPEG    []byte
	Width, Height int
	Key           bool
}

// Encode returns a picture's frame of H.264.
func (e *Stepped) Encode(ctx context.Context, layer Layer, rate float64, f SteppedPicture) (client.Frame, error) {
	var header []byte
	fourCC, picture := f.input()
	if e.ffmpeg == nil || e.width != f.Width || e.height != f.Height || e.rate != rate {
		e.Close(nil)
		layer.Bitrate = layer.Bitrate.Times(math.Ceil(rate / MaxRate)) // each frame gets what one of the live layer does
		e.Layer, e.codec, e.width, e.height, e.rate, e.stamp = layer, client.H264, f.Width, f.Height, rate, 0
		e.fromJPEG = f.JPEG != nil
		e.ffmpeg, header = ffmpeg.New(ctx, EncoderPatience, e.args()...), container.IVFHeader(fourCC, f.Width, f.Height)
		stdin, inErr := e.ffmpeg.StdinPipe()
		stdout, outErr := e.ffmpeg.StdoutPipe()
		if err := errors.Join(inErr, outErr, e.ffmpeg.Start()); err != nil {
			return client.Frame{}, e.Close(err)
		}
		e.stdin, e.frames = stdin, bufio.NewReader(stdout)
	}
	marked := e.stamp
	if f.Key && marked > 0 {
		marked++
	}
	e.ffmpeg.Watchdog.Reset(EncoderPatience)
	container.WriteIVF(e.stdin, header, marked, picture) // if that fails, so does the read
	frame, err := codecs[e.codec].read(e.frames)
	if err != nil {
		return client.Frame{}, e.Close(err)
	}
	e.ffmpeg.Watchdog.Stop()
	e.stamp += int64(e.step(1))
	return frame, nil
}

// input returns what an encoder is fed of it.
func (f SteppedPicture) input() (fourCC string, picture []byte) {
	if f.JPEG != nil {
		return "MJPG", f.JPEG
	}
	return "I420", f.I420
}

// Close ends its ffmpeg, and returns the best account of why that gave err.
func (e *Stepped) Close(err error) error {
	if e.ffmpeg != nil {
		err, e.ffmpeg = e.ffmpeg.Close(err), nil
	}
	return err
}
