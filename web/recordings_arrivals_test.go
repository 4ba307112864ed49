package web_test

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// recordArrivals keeps 30 s of cards, in virtual time. Those from 100 until 405 never come, and those from 600 stall for 8 s.
func recordArrivals(t *testing.T) flight {
	f, frames := flight{dir: t.TempDir()}, h264Cards(t, 0)[:900]
	synctest.Test(t, func(t *testing.T) {
		recorder := testkit.Must(archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Arrival, Log: slog.New(slog.DiscardHandler)}))
		log, ended := new(telemetry.Log), make(chan struct{})
		f.start = time.Now()
		log.Post(f.start, `{"distance_m":38.6}`)
		for n, data := range frames {
			if n >= 100 && n < 405 {
				continue
			}
			if time.Sleep(time.Until(f.at(n))); n == 600 {
				time.Sleep(8 * time.Second)
			}
			recorder.Unit(source.ID{}, ingest.Unit{
				Codec: ingest.H264, Data: data, Key: n%h264Period == 0, Lost: n == 405,
				PTS: f.at(n).Sub(f.start), NoDTS: true, Arrived: time.Now(), Ended: ended, Telemetry: log,
			})
		}
		must(t, recorder.Close())
	})
	return f
}

func TestThePageSaysWhenEachFrameArrivedAndShowsNoneInAnOutage(t *testing.T) {
	f := recordArrivals(t)
	t.Setenv("STEADYCAST_STORE", f.dir)
	r := startRelay(t)
	for frame, want := range map[int]string{
		61:  "About 2000-01-01 00:00:02.03 UTC|Filmed no later than 00:00:02.034||This reached the agent 2.0 s before the frame did.",
		631: "About 2000-01-01 00:00:21.03 UTC|Filmed no later than 00:00:28.000|This frame reached the agent 7.0 s after its estimated time.|This reached the agent 28.0 s before the frame did.",
	} {
		b := openAfter(t, seeRecording, f.link(r, frame))
		b.await(`settled()`)
		if got := eval[string](b, `['when', 'by', 'remark', 'lead'].map((id) => $('#' + id).textContent).join('|').replace(/\d UTC/, ' UTC')`); got != want { // a piece's start is cut to its millisecond
			t.Errorf("of frame %d it says %q\nwant %q", frame, got, want)
		}
	}
	b := openAfter(t, seeRecording, f.link(r, 390))
	b.await(`$('#headline').textContent === 'Not recorded' && $('#telemetry').hidden && !$('#by').textContent`)
	if listed := eval[string](b, `$('#periods').textContent`); !strings.Contains(listed, "00:00:19 – 01-01 00:00:28No frame reached the agent.") {
		t.Errorf("it lists %q", listed)
	}
}
