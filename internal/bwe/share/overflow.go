package share

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Everybody has stopped padding within padsOn of the link filling. Its queue may still be draining then, but drops nothing.
	padsOn = drainTime / 2
	// leastOverflow is more packets than one keyframe loses there.
	leastOverflow = 5
)

// overflow finds a link that has fallen during a ramp, under cover of what is forgiven then.
type overflow struct {
	ramp          int64
	packets, lost float64
	found         bool
}

// take counts a packet of a ramp that filled the link at some time.
func (o *overflow) take(s *path.Sample, filled units.Instant, loss *path.Loss) {
	if since := s.At.Sub(filled); o.found || s.Train != 0 || since < padsOn || since >= drainTime {
		return
	}
	if o.packets++; s.Lost {
		o.lost++
	}
	if o.found = o.lost >= leastOverflow && loss.Unusual(o.lost, o.packets); o.found {
		loss.Forget(s.At) // those from now on count again
	}
}
