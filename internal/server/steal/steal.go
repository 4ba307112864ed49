// Package steal measures how long a virtual machine's host keeps it waiting for its cores.
package steal

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// The share is of the last so many looks, since the kernel counts in hundredths of a second.
	lookEvery, looks = 250 * time.Millisecond, 4
	// A machine that has wanted less than leastWanted in that time has shown too little.
	leastWanted = 0.2 // seconds of a core
)

// Meter is the latest measure. It stays at zero on a system that has no /proc/stat.
type Meter struct{ percent atomic.Int32 }

// Share returns how much of the CPU time that the machine has just wanted was withheld. Any goroutine may call it.
func (m *Meter) Share() float64 { return float64(m.percent.Load()) / 100 }

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	var seen []procfs.CPUStat
	for tick := time.Tick(lookEvery); ; {
		stat, err := proc.Stat()
		if err != nil {
			m.percent.Store(0)
			return
		}
		seen = append(seen[max(len(seen)-looks, 0):], stat.CPUTotal)
		m.percent.Store(int32(100 * shareBetween(seen[0], stat.CPUTotal)))
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

func shareBetween(before, after procfs.CPUStat) float64 {
	wanted := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	return (after.Steal - before.Steal) / max(wanted(after)-wanted(before), leastWanted)
}
