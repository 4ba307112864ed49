package camera

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// RTMP's next connection would have new timestamps, and no wall clock to compare.
func TestTheAgentHangsUpOnlyIfThatHidesNoBacklog(t *testing.T) {
	for _, tc := range []struct {
		source            string
		behind, roundTrip time.Duration
		hangsUp           bool
	}{
		{"rtmp://server/live/drone", 2 * time.Second, 0, false},
		{"rtmp://server/live/drone", 0, time.Second, true},
		{"/dev/video0", 2 * time.Second, 0, true},
	} {
		d := dater{Config: Config{Source: Source{Name: tc.source}, Log: slog.New(slog.DiscardHandler)}, recovery: age.Recovery{Patience: pulledPatience}}
		hungUp := false
		for at := time.Duration(0); at < 5*time.Minute && !hungUp; at += frameTime {
			arrived := time.Unix(1e9, 0).Add(at)
			if at > 3*time.Second {
				arrived = arrived.Add(tc.behind)
			}
			d.meter.Date(arrived, at, media.SourceDelay{RoundTrip: tc.roundTrip})
			hungUp = d.review(arrived, 0) != nil
		}
		if hungUp != tc.hangsUp {
			t.Errorf("%+v: it hung up: %v", tc, hungUp)
		}
	}
}
