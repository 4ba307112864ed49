package ffmpeg

import (
	"strings"
	"testing"
	"time"
)

func TestPasswordsAndStreamKeysStayOutOfLogs(t *testing.T) {
	var words tail
	for range 100 {
		words.Write([]byte("rtsp://admin:hunter2@x@gimbal:554/main?key=hunter2: 401 Unauthorized\nrtmp://dock/live/hunter2 failed\n"))
		if got := words.String(); strings.Contains(got, "hunter2") || !strings.Contains(got, "rtsp://gimbal:554 401") {
			t.Fatal(got)
		}
	}
}

func TestAPauseOfOursIsNotTakenForASilence(t *testing.T) {
	t.Parallel()
	const patience = 300 * time.Millisecond
	expired := make(chan time.Time, 2)
	w := NewWatchdog(time.Hour, func() { expired <- time.Now() })
	began := time.Now()
	w.Reset(patience)
	w.mu.Lock() // which keeps it from running, as a pause does
	paused := time.Now()
	time.Sleep(2 * patience)
	woke := time.Now()
	w.mu.Unlock()
	if awake := paused.Sub(began) + max(0, (<-expired).Sub(woke)); awake < patience*8/10 {
		t.Errorf("it expired after %v in which we ran", awake)
	}
}
