package viewer

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
)

// A busy relay asks a calm viewer to report with its Pings alone. The relay's lease runs from what was last
// reported, so it must be longer by as much as reports are put off, and a failover takes so much longer.

// followQuiet grants what the active relay asks for, or takes that back. It is for a lease that is not stretched.
func (v *Viewer) followQuiet(l *failover.Line) {
	grant, asked := &l.Grant, l.Pong.Quiet
	if l.Pong.Epoch != v.epoch || !l.Pong.HasClock {
		return
	}
	longer := (failover.ActiveEvery - reportInterval(v.config.ReportsPerSecond)).Round(time.Millisecond)
	switch {
	case asked && grant.Quiet == 0 && longer > 0 && grant.Lease+longer < longestLease:
		v.regrant(l, grant.Lease+longer)
		grant.Quiet = longer
	case asked || grant.Quiet == 0:
	case grant.Lease >= longestLease: // it has since been lengthened for another reason, which may still hold
		v.regrant(l, grant.Lease)
		grant.Quiet = 0
	default:
		v.regrant(l, grant.Lease-grant.Quiet)
		grant.Quiet = 0
	}
}

// appendReport is the lines' Report.
func (v *Viewer) appendReport(now units.Instant, b []byte) []byte {
	if v.playout == nil {
		return b
	}
	return v.playout.AppendReport(now, b)
}
