package archiver

import "github.com/steadycast/steadycast/internal/camera/telemetry"

// A frame must be on the disk long before its time is final, and what is posted goes with it by that time alone.
// So its telemetry is looked up again whenever its piece is dated anew, and what has changed is written as a revision.

// locate brings its frames' telemetry up to date with their times.
func (d *draft) locate(draining, final bool) {
	near := 50 * ms
	if final {
		near = 10 * ms
	}
	for i := range d.frames {
		by := telemetry.Recorded{At: d.zero.Add(d.passed(d.frames[i].At)), Fitted: d.gain > 0, Draining: draining && d.settling && d.gain == 0 || d.backlog}
		d.lookups[i].Renew(&d.frames[i].Telemetry, by, near)
		if came := d.lookups[i].Came; d.frames[i].Telemetry.ByArrival && !came.IsZero() {
			d.frames[i].Lead = max(ms, d.origin.Add(d.log.received[i]).Sub(came).Round(ms))
		} else {
			d.frames[i].Lead = 0
		}
	}
}
