package camera

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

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
