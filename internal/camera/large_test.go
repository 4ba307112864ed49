package camera

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestOnlyLargePacketsOfMPEGTSAreCounted(t *testing.T) {
	const x264 = " -c:v libx264 -preset ultrafast -g 30 -sc_threshold 0 -qp 5"
	const noise = `-vf trim=end_frame=1,scale=640:480,noise=alls=100,loop=-1:1 -frames:v 120`
	for _, tc := range []struct {
		name, options string
		large         bool
	}{{"flight.ts", noise, true}, {"flight.ts", "", false}, {"flight.flv", noise, false}} {
		if d, _ := playThrough(t, encodeTo(t, tc.name, tc.options+x264), 40); testkit.Must(d.next()).large > 0 != tc.large {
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
