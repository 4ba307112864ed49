package camera

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

func TestASilentCamerasDecoderIsGivenUpInThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expired := make(chan struct{})
		w := ffmpeg.NewWatchdog(connectPatience, func() { close(expired) })
		time.Sleep(time.Second)
		lastPicture := time.Now()
		w.Reset(Source{Name: "rtsp://camera/main"}.patience())
		if <-expired; time.Since(lastPicture) != 3*time.Second {
			t.Errorf("it takes %v", time.Since(lastPicture))
		}
	})
}
