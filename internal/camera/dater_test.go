package camera

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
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
		d := dater{Config: Config{Source: source.Source{Name: tc.source}, Log: slog.New(slog.DiscardHandler)}, recovery: age.Recovery{Patience: pulledPatience}}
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

func TestOnlyASourceWhoseClockIsKnownIsDatedFromCapture(t *testing.T) {
	pipe, _ := standingPipe(t)
	for want, sources := range map[client.Basis][]source.Source{
		client.Capture:  {{Name: "test"}, {Name: "rtsp://camera.example/main", Synchronised: true}},
		client.Recorded: {{Name: "dater_test.go"}, {Name: "file://dater_test.go"}, {Name: "rtsp://camera.example/main", Synchronised: true, Recorded: true}},
		client.Arrival: {
			{Name: "rtsp://camera.example/main"}, {Name: "rtmp://127.0.0.1/live", Listen: true, Delay: time.Millisecond},
			{Name: "srt://camera.example:9000"}, {Name: "udp://:9000", Open: true}, {Name: "http://camera.example/a.mp4"}, {Name: "/dev/video0"}, pipe,
		},
	} {
		for _, src := range sources {
			if got := prepare(t, src, client.VP8).Source.Basis(); got != want {
				t.Errorf("%s is dated from %s, want %s", src.Name, got, want)
			}
		}
	}
}

func TestASegmentsWaitToBeAskedForCountsTowardItsAge(t *testing.T) {
	const waited = 700 * time.Millisecond
	d := dater{source: &decoder{tap: new(tap.Tap)}, interval: frameTime}
	var p picture
	var dated bool
	for at := time.Duration(0); at < 3*time.Second; at += frameTime {
		p = picture{stamp: at, arrived: time.Unix(1e9, 0).Add(at)}
		p.unit.Listed = waited
		dated = d.date(&p)
	}
	if age := p.arrived.Sub(p.captured); !dated || age < waited || age > waited+frameTime || !d.delay().Late() {
		t.Errorf("its age is given as %v, and made of %+v", age, d.delay())
	}
}

func TestNoSourceIsHungUpOnForAWaitOfOurOwn(t *testing.T) {
	for rule, d := range map[string]dater{
		"a gateway has no cores for it":     {Config: Config{Source: source.Source{Name: CalledSource}}, unseen: time.Second},
		"its segments wait to be asked for": {Config: Config{Source: source.Source{Name: "http://camera.example/v.m3u8"}}, listed: time.Second},
	} {
		d.Log, d.recovery.Patience, d.source = slog.New(slog.DiscardHandler), pushedPatience, new(decoder)
		for at := time.Duration(0); at < 3*pushedPatience; at += frameTime {
			arrived := time.Unix(1e9, 0).Add(at)
			if d.meter.Date(arrived, at, media.SourceDelay{}); d.review(arrived, 0) != nil {
				t.Errorf("%s, and it is hung up on after %v", rule, at)
				break
			}
		}
	}
}

func TestAFrameIsRecordedAsEarlierOnlyByTheWaitThatItsContainerCauses(t *testing.T) {
	const interval, work = 500 * time.Millisecond, 10 * time.Millisecond
	for _, tc := range []struct {
		format            container.Format
		recorded, decoded time.Duration
	}{{container.Format{Container: container.MPEGTS, Parsed: true}, interval, work + 2*interval}, {container.Format{Container: container.FLV}, 0, work}} {
		src := input{Feed: source.Feed{Source: source.Source{Name: "http://camera.example/video"}, Codec: ingest.Sorenson, Format: &tc.format}}
		d, r := dater{source: &decoder{source: src, tap: new(tap.Tap)}, interval: interval}, new(reencoder)
		r.rate.Store(new(1 / interval.Seconds()))
		var p picture
		for at := time.Duration(0); at < 20*interval; at += interval {
			p = picture{stamp: at, arrived: time.Unix(1e9, 0).Add(at)}
			d.date(&p)
		}
		recorded, located := r.held(d.source, 0, d.heldHere(p)), p.arrived.Sub(p.captured)-p.margin
		if recorded != tc.recorded || located != tc.decoded || d.upstream(p) != 0 {
			t.Errorf("%s: it is recorded as %v older than its unit, and has the position of %v before it was decoded", tc.format.Container, recorded, located)
		}
	}
}
