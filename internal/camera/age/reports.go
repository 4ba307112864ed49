package age

import "time"

const (
	// firstReport is how long a source has to send one. RFC 3550 §6.3 has at most
	// 6.2 s between two, and a client of a server may join just after one.
	firstReport = 6500 * time.Millisecond
	// reportStands is how long a report outweighs those after it that say less, which may be its clock's jitter.
	reportStands = 5 * time.Second
)

// awaitsReport reports whether pictures must wait for what the source may yet own up to.
// One that let a whole wait go by is not waited for again, until it does report.
func (m *Meter) awaitsReport() bool {
	return !m.reported && (m.Synchronised || m.Reporting && !m.answered && !m.mute)
}

// recent is the most that the reports of the last moments have said.
type recent struct {
	since       time.Time
	now, before time.Duration // in this stretch of reportStands, and in the last
}

func (r *recent) add(at time.Time, says time.Duration) time.Duration {
	if at.Sub(r.since) >= reportStands {
		r.since, r.now, r.before = at, 0, r.now
	}
	r.now = max(r.now, says)
	return max(r.now, r.before)
}
