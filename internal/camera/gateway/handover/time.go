package handover

import (
	"sync"
	"time"
)

// Time is a moment that all processes of a machine agree on, and that no setting of its clock moves. Zero is no time.
type Time int64

// origin is one moment, as Go has it and as the machine does.
var origin = sync.OnceValues(func() (time.Time, time.Duration) {
	for {
		before, machine := time.Now(), sinceBoot()
		if time.Since(before) < time.Millisecond { // or it was paused between the two
			return before, machine
		}
	}
})

// At converts a time that came from time.Now.
func At(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	own, machine := origin()
	return Time(machine + t.Sub(own))
}

// Local is the reverse of At.
func (t Time) Local() time.Time {
	if t == 0 {
		return time.Time{}
	}
	own, machine := origin()
	return own.Add(time.Duration(t) - machine)
}
