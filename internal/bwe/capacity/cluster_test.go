package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestWhichClustersWereHeldBack(t *testing.T) {
	const rate, length = 8 * units.Mbps, 100 * ms
	lump := func(d time.Duration) time.Duration { return min(d/(50*ms), 1) * 10 * ms }
	rising := func(d time.Duration) time.Duration { return d * 3 / 5 }
	for _, tc := range []struct {
		rule  string
		queue func(time.Duration) time.Duration
		end   units.Bitrate // the rate of its second half
		want  bool
	}{
		{"one whose queue rose", rising, rate, true},
		{"not one that was sent more slowly after a lump of jitter", lump, rate / 2, false},
	} {
		f, c, g := flow{now: 1}, cluster{noise: ms}, path.NewGauge()
		take := func(s *path.Sample) {
			s.Queue = tc.queue(s.At.Sub(1))
			s.Arrived = time.Duration(s.At) + s.Queue
			c.add(s, mark{at: s.At}, &g)
		}
		f.send(rate, length/2, path.Sample{}, noQueue, take)
		f.send(tc.end, length/2, path.Sample{}, noQueue, take)
		if served, stderr := c.served(&g); c.heldBack(served, stderr, &g) != tc.want {
			t.Errorf("%s: served at %v, give or take %.2f of that; held back = %v", tc.rule, served, stderr, !tc.want)
		}
	}
}
