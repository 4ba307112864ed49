package units

import "time"

// Least is the smallest of recent durations. The zero Least has seen none.
type Least struct {
	older, newer time.Duration
	turned       Instant
}

// Add counts d for between one and two times memory.
func (l *Least) Add(now Instant, d, memory time.Duration) {
	switch since := now.Sub(l.turned); {
	case l.turned == 0 || since > 2*memory:
		*l = Least{older: d, newer: d, turned: now}
	case since > memory:
		*l = Least{older: l.newer, newer: d, turned: now}
	default:
		l.newer = min(l.newer, d)
	}
}

// Known reports whether anything has been added.
func (l *Least) Known() bool { return l.turned != 0 }

// Value returns the least, as of the last Add.
func (l *Least) Value() time.Duration { return min(l.older, l.newer) }
