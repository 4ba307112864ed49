package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send"
)

func TestWritesThatTrailMoreAndMoreAreNoQueueOnTheLink(t *testing.T) {
	const length, every = 350 * time.Millisecond, 5 * time.Millisecond
	start := units.Instant(time.Hour)
	trailing := func(_ session.ID, decided units.Instant) time.Duration { return decided.Sub(start) / 100 }
	slope := func(known Lateness) float64 {
		var samples []path.Sample
		for at := start; at < start.Add(length); at = at.Add(every) {
			samples = append(samples, path.Sample{Sent: path.Sent{At: at, Size: 1200, Train: 1}, Arrived: at.Sub(start) + trailing(0, at)})
		}
		ln := link{Config: Config{Lateness: known}, Link: send.Link{Gauge: path.NewGauge()}}
		ln.discountLateness(samples)
		ln.Gauge.Take(start.Add(length), start.Add(length), samples)
		first, last := &samples[0], &samples[len(samples)-1]
		return float64(last.Queue-first.Queue) / float64(last.At.Sub(first.At))
	}
	if blind, told := slope(nil), slope(trailing); blind < 0.009 || told > 0.001 {
		t.Errorf("the slope is %.4f, and %.4f if the shell says how late it wrote", blind, told)
	}
}
