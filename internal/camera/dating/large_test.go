package dating

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestTheCountOfLargePacketsReachesTheProof(t *testing.T) {
	start, d := time.Unix(1e9, 0), Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(&decode.Decoder{Link: new(tap.Tap)}, frameTime, []decode.Picture{{Arrived: start, Large: 1}})
	for n := time.Duration(1); n < 150; n++ {
		p := decode.Picture{Stamp: n * frameTime, Arrived: start.Add(n * frameTime), Large: 1 + int(n+27)/30}
		if n%30 == 1 {
			p.Arrived = p.Arrived.Add(-frameTime + time.Millisecond)
		}
		d.Date(&p)
	}
	if !d.meter.Steady() {
		t.Error("after 5 s it is not steady")
	}
}
