package camera

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestOnlyLargePacketsOfMPEGTSThatFFmpegParsesAreCounted(t *testing.T) {
	for _, tc := range []struct {
		format container.Format
		size   int
		large  bool
	}{
		{container.Format{Container: container.MPEGTS, Parsed: true}, 2 * largestWhole, true},
		{container.Format{Container: container.MPEGTS, Parsed: true}, largestWhole / 2, false},
		{container.Format{Container: container.MPEGTS}, 2 * largestWhole, false},
		{container.Format{Container: container.FLV}, 2 * largestWhole, false},
	} {
		d := new(decoder)
		if d.heedFormat(ingest.Unit{Format: &tc.format, Data: make([]byte, tc.size)}); d.large.Load() > 0 != tc.large {
			t.Errorf("%+v: %d are", tc, d.large.Load())
		}
	}
}

func TestTheCountOfLargePacketsReachesTheProof(t *testing.T) {
	start, d := time.Unix(1e9, 0), dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.connect(&decoder{tap: new(tap.Tap)}, frameTime, []picture{{arrived: start, large: 1}})
	for n := time.Duration(1); n < 150; n++ {
		p := picture{stamp: n * frameTime, arrived: start.Add(n * frameTime), large: 1 + int(n+27)/30}
		if n%30 == 1 {
			p.arrived = p.arrived.Add(-frameTime + time.Millisecond)
		}
		d.date(&p)
	}
	if !d.meter.Steady() {
		t.Error("after 5 s it is not steady")
	}
}
