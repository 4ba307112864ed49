package camera

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// CountedFlight returns so long of a camera whose pictures come at those times after a call. It takes none that would come before that. Each has its true time as its DTS.
func CountedFlight(called time.Time, length time.Duration, comes func(taken time.Duration) time.Duration) (stamped []Reencoded) {
	count := source.Count{Called: called}
	for taken := time.Duration(0); taken < length; taken += frameTime {
		if at := comes(taken); at >= 0 {
			f := Reencoded{Unit: ingest.Unit{DTS: taken, Arrived: called.Add(at)}, Interval: frameTime}
			f.stampByArrival(&count)
			stamped = append(stamped, f)
		}
	}
	return stamped
}

func TestARecordedCameraWhoseLinkIsThinIsNotHungUpOn(t *testing.T) {
	for _, recorder := range []source.Observer{nil, new(tally)} {
		d := &dater{Config: Config{Source: source.Source{Name: "http://camera/video"}, Recorder: recorder, Log: slog.New(slog.DiscardHandler)}}
		src := &decoder{source: input{Feed: source.Feed{Source: d.Source}}, tap: new(tap.Tap)}
		src.Untimed.Store(true)
		src.counter.countAt(30)
		now := time.Unix(1, 0)
		d.connect(src, frameTime, []picture{{arrived: now}})
		var err error
		for n := 0; n < 300 && err == nil; n++ {
			now = now.Add(frameTime * time.Duration(1+n/150))
			p := picture{arrived: now}
			src.counter.restamp(&p)
			d.date(&p)
			err = d.reviewCount(now)
		}
		if (err == nil) != (recorder != nil) || err == nil && !d.delay().Late() {
			t.Errorf("recorded %v: got %v, at an age of %v", recorder != nil, err, d.delay().Total())
		}
	}
}
