package camera

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

func TestAnEncoderOrDecoderThatPanicsIsStartedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		runs := 0
		ffmpeg.KeepRunning(ctx, slog.New(slog.DiscardHandler), func() error {
			if runs++; runs == 1 {
				panic("a bug")
			}
			stop()
			return nil
		})
		if runs != 2 {
			t.Errorf("it ran %d times", runs)
		}
	})
}
