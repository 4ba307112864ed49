package dating

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/decode"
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
		d := Dater{Config: Config{Source: source.Source{Name: tc.source}, Log: slog.New(slog.DiscardHandler)}, recovery: age.Recovery{Patience: PulledPatience}}
		hungUp := false
		for at := time.Duration(0); at < 5*time.Minute && !hungUp; at += frameTime {
			arrived := time.Unix(1e9, 0).Add(at)
			if at > 3*time.Second {
				arrived = arrived.Add(tc.behind)
			}
			d.meter.Date(arrived, at, media.SourceDelay{RoundTrip: tc.roundTrip})
			hungUp = d.Review(arrived, 0) != nil
		}
		if hungUp != tc.hangsUp {
			t.Errorf("%+v: it hung up: %v", tc, hungUp)
		}
	}
}

func TestASegmentsWaitToBeAskedForCountsTowardItsAge(t *testing.T) {
	const waited = 700 * time.Millisecond
	d := Dater{source: &decode.Decoder{Link: new(tap.Tap)}, interval: frameTime}
	var p decode.Picture
	var dated bool
	for at := time.Duration(0); at < 3*time.Second; at += frameTime {
		p = decode.Picture{Stamp: at, Arrived: time.Unix(1e9, 0).Add(at)}
		p.Unit.Listed = waited
		dated = d.Date(&p)
	}
	if age := p.Arrived.Sub(p.Captured); !dated || age < waited || age > waited+frameTime || !d.Delay().Late() {
		t.Errorf("its age is given as %v, and made of %+v", age, d.Delay())
	}
}

func TestNoSourceIsHungUpOnForAWaitOfOurOwn(t *testing.T) {
	for rule, d := range map[string]Dater{
		"a gateway has no cores for it":     {Config: Config{Source: source.Source{Name: source.Called}}, unseen: time.Second},
		"its segments wait to be asked for": {Config: Config{Source: source.Source{Name: "http://camera.example/v.m3u8"}}, listed: time.Second},
	} {
		d.Log, d.recovery.Patience, d.source = slog.New(slog.DiscardHandler), PushedPatience, new(decode.Decoder)
		for at := time.Duration(0); at < 3*PushedPatience; at += frameTime {
			arrived := time.Unix(1e9, 0).Add(at)
			if d.meter.Date(arrived, at, media.SourceDelay{}); d.Review(arrived, 0) != nil {
				t.Errorf("%s, and it is hung up on after %v", rule, at)
				break
			}
		}
	}
}

// Its second call's timestamps carry on, so a third would hide no backlog. But it would drop what is queued.
func TestARecordedPilotWhoIsLateAfterCallingAgainIsNotHungUpOn(t *testing.T) {
	for recorder, hangsUp := range map[source.Observer]bool{nil: true, new(struct{ source.Observer }): false} {
		d := Dater{source: new(decode.Decoder), recovery: age.Recovery{Patience: PushedPatience}}
		d.Config = Config{Source: source.Source{Name: source.Called}, Recorder: recorder, Log: slog.New(slog.DiscardHandler)}
		hungUp, behind := false, time.Duration(0)
		for at := time.Duration(0); at < 3*PushedPatience; at += frameTime {
			if at > 3*time.Second && behind == 0 {
				behind = time.Second
				d.meter.Reconnect()
			}
			arrived := time.Unix(1e9, 0).Add(at + behind)
			d.meter.Date(arrived, at, media.SourceDelay{})
			hungUp = hungUp || d.Review(arrived, 0) != nil
		}
		if hungUp != hangsUp {
			t.Errorf("with the recorder %v, it is hung up on: %v", recorder, hungUp)
		}
	}
}
