package source

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

func TestASilentCamerasDecoderIsGivenUpInThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expired := make(chan struct{})
		w := ffmpeg.NewWatchdog(ConnectPatience, func() { close(expired) })
		time.Sleep(time.Second)
		lastPicture := time.Now()
		w.Reset(Feed{Source: Source{Name: "rtsp://camera/main"}}.Patience())
		if <-expired; time.Since(lastPicture) != 3*time.Second {
			t.Errorf("it takes %v", time.Since(lastPicture))
		}
	})
}
