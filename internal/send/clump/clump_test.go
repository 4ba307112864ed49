package clump

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const packet = 1250

// path has a bottleneck, and drops what a clump holds beyond its bucket.
type path struct {
	rate   units.Bitrate
	bucket units.Bytes
}

// send sends ten seconds of frames, in clumps as large as the limit allows.
func (p path) send(l *Limit, frame units.Bytes) (worst time.Duration, lost int) {
	for n := range 300 {
		sent := units.Instant(time.Hour + time.Duration(n)*33*time.Millisecond)
		for bytes, size := units.Bytes(packet), min(max(l.Bytes(), packet), frame); bytes <= size; bytes += packet {
			if queue := p.rate.TimeFor(bytes - packet); bytes > p.bucket {
				l.Lost(sent)
				lost++
			} else {
				l.Arrived(sent, packet, queue)
				worst = max(worst, queue)
			}
		}
	}
	return worst, lost
}

func TestTheLimitFollowsWhatThePathHasTaken(t *testing.T) {
	const deep = 1 << 20
	for _, tc := range []struct {
		rule        string
		path        path
		frame       units.Bytes
		least, most units.Bytes
		lost        int
	}{
		{"a fast path takes whole frames", path{units.Gbps, deep}, 15_000, 15_000, 17_000, 0},
		{"but never a whole keyframe", path{units.Gbps, deep}, 60_000, most, most, 0},
		{"small frames prove nothing of large ones", path{units.Gbps, deep}, packet, packet, 3 * packet, 0},
		{"a slow path takes a few milliseconds' worth", path{5 * units.Mbps, deep}, 15_000, 3 * packet, 6 * packet, 0},
		{"a policer is found at the cost of one packet", path{units.Gbps, 8000}, 15_000, 0, 0, 1},
	} {
		var l Limit
		worst, lost := tc.path.send(&l, tc.frame)
		if l.Bytes() < tc.least || l.Bytes() > tc.most || lost != tc.lost || worst > harmless+tc.path.rate.TimeFor(step) {
			t.Errorf("%s: the limit is %d, after %d losses and a queue of %v", tc.rule, l.Bytes(), lost, worst)
		}
	}
}
