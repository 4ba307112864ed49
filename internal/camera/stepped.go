package camera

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
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// steppedEncoder has one picture inside its ffmpeg at a time, so that none dies with it.
type steppedEncoder struct {
	encoder
	ffmpeg   *ffmpeg.Child
	stdin    io.Writer
	frames   *bufio.Reader
	stamp    int64
	behindAt time.Time
}

// keepUp has it spend bits in place of time, until it has not been behind for some minutes.
func (e *steppedEncoder) keepUp(behind bool) {
	if behind {
		e.behindAt = time.Now()
	}
	hurried := time.Since(e.behindAt) < 5*time.Minute
	if hurried == (e.options != nil) {
		return
	}
	e.close(nil)
	if e.options = nil; hurried {
		e.options = func(bitrate units.Bitrate) string {
			return fmt.Sprintf("%s -preset ultrafast -threads 1 -b:v %d -maxrate %[2]d", codecs[e.codec].options(e.tuning(2*bitrate)), 2*bitrate)
		}
	}
}

func (e *steppedEncoder) encode(ctx context.Context, layer Layer, rate float64, f *keptFrame) error {
	var header []byte
	fourCC, picture := f.input()
	if e.ffmpeg == nil || e.width != f.width || e.height != f.height || e.rate != rate {
		e.close(nil)
		layer.bitrate = layer.bitrate.Times(math.Ceil(rate / maxRate)) // each frame gets what one of the live layer does
		e.Layer, e.codec, e.width, e.height, e.rate, e.stamp = layer, client.H264, f.width, f.height, rate, 0
		e.fromJPEG = f.jpeg != nil
		e.ffmpeg, header = ffmpeg.New(ctx, encoderPatience, e.args()...), container.IVFHeader(fourCC, f.width, f.height)
		stdin, inErr := e.ffmpeg.StdinPipe()
		stdout, outErr := e.ffmpeg.StdoutPipe()
		if err := errors.Join(inErr, outErr, e.ffmpeg.Start()); err != nil {
			return e.close(err)
		}
		e.stdin, e.frames = stdin, bufio.NewReader(stdout)
	}
	marked := e.stamp
	if f.Key && marked > 0 {
		marked++
	}
	e.ffmpeg.Watchdog.Reset(encoderPatience)
	container.WriteIVF(e.stdin, header, marked, picture) // if that fails, so does the read
	frame, err := codecs[e.codec].read(e.frames)
	if err != nil {
		return e.close(err)
	}
	e.ffmpeg.Watchdog.Stop()
	f.Data, f.Key, e.stamp = frame.Data, frame.Keyframe, e.stamp+int64(e.step())
	return nil
}

// input returns what an encoder is fed of it.
func (f *keptFrame) input() (fourCC string, picture []byte) {
	if f.jpeg != nil {
		return fourCCs[ingest.MJPEG], f.jpeg
	}
	return "I420", f.pixels.i420
}

func (e *steppedEncoder) close(err error) error {
	if e.ffmpeg != nil {
		err, e.ffmpeg = e.ffmpeg.Close(err), nil
	}
	return err
}
