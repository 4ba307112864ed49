package camera

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASilentCamerasDecoderIsGivenUpInThreeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expired := make(chan struct{})
		w := newWatchdog(connectPatience, func() { close(expired) })
		time.Sleep(time.Second)
		lastPicture := time.Now()
		w.Reset(Source{Name: "rtsp://camera/main"}.patience())
		if <-expired; time.Since(lastPicture) != 3*time.Second {
			t.Errorf("it takes %v", time.Since(lastPicture))
		}
	})
}
