package dating

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestTheLogSaysThatPicturesAreSentOnlyOnceARelayIsReached(t *testing.T) {
	for _, tc := range []struct {
		roundTrip, deadline time.Duration
		before, after       string
	}{
		{0, media.Deadline, "", `are sent"`},
		{300 * time.Millisecond, media.Deadline, "", "are sent, but"},
		{time.Second, 3 * time.Second, "", "are sent only"},
		{time.Second, media.Deadline, "are withheld", "are withheld"},
	} {
		var log strings.Builder
		var at time.Duration
		connected := false
		d := Dater{Config: Config{
			Source: source.Source{Name: "test"}, Log: slog.New(slog.NewTextHandler(&log, nil)),
			Connected: func() bool { return connected }, Deadline: func() time.Duration { return tc.deadline },
		}}
		d.recovery.Patience = time.Hour
		play := func() string {
			for end := at + 5*time.Second; at < end; at += frameTime {
				arrived := time.Unix(1e9, 0).Add(at)
				d.meter.Date(arrived, at, media.SourceDelay{RoundTrip: tc.roundTrip})
				d.Review(arrived, 0)
			}
			return log.String()
		}
		if said := play(); strings.Contains(said, "are sent") || !strings.Contains(said, tc.before) {
			t.Errorf("%+v: with no relay it said:\n%s", tc, said)
		}
		connected = true
		if said := play(); strings.Count(said, tc.after) != 1 {
			t.Errorf("%+v: with a relay it said:\n%s", tc, said)
		}
	}
}
