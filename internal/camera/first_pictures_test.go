//go:build unix

package camera

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

type onWrite func(string)

func (f onWrite) Write(p []byte) (int, error) { f(string(p)); return len(p), nil }

// Posts are matched by arrival only outside a rush, so that must be known before the first picture is looked up.
func TestThePicturesByWhichADecoderSettlesShowItsTelemetryARush(t *testing.T) {
	t.Parallel()
	source, pipe := standingPipe(t)
	go func() {
		_, err := io.WriteString(pipe, "YUV4MPEG2 W64 H64 F1:1\n")
		for frame := "FRAME\n" + strings.Repeat("\x80", 64*64*3/2); err == nil; {
			_, err = io.WriteString(pipe, frame)
		}
	}()
	r := prepare(t, source, client.H264)
	source.observers.telemetry = r.Telemetry.Connection()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	d, rush := testkit.Must(source.open(ctx)), false
	r.Log = slog.New(slog.NewTextHandler(onWrite(func(line string) {
		if strings.Contains(line, "the source is connected") {
			rush = source.observers.telemetry.Unsettled()
			stop()
		}
	}), nil))
	if d.close(r.encode(ctx, d, &dater{Config: r.Config}, func(client.Frame) {})); !rush {
		t.Error("pictures that came as fast as they could be decoded pass for keeping pace")
	}
}
