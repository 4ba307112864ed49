package feed

import "github.com/steadycast/steadycast/internal/base/units"

// What waits for TCP's window leaves in bursts, as acknowledgements open it. Behind a queue of a few packets each burst
// loses one, which halves the window, so that more waits. So a connection that the gauge finds cramped is paced evenly,
// and is given a packet only when it holds none.

// awaitsKernel reports whether a cramped connection still holds the last packet.
func (f *Feed) awaitsKernel(now units.Instant) bool {
	if !f.gauge.Cramped || !f.overTCP() {
		return false
	}
	if f.TCP.Backlog(f.Session) > 0 {
		if f.awaited = true; f.pacer.Train().Clocked || f.stream.backlog(now) > burstBacklog {
			f.gauge.Withheld = now
		}
		return true
	}
	if f.awaited {
		f.awaited = false
		f.pacer.Resume(now)
	}
	return false
}
