package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	stretchedLength = 950 * time.Millisecond
	// spilt stands in for the overload of a slot that emptied the bucket, which a
	// few losses cannot measure.
	spilt = 0.06
	// probation is how long a winner pads for the next layer before it takes it.
	probation = round
)

// bucket is a policer on a crowd's link.
//
// It has no queue to rise, and swallows a train of the usual length whole. But it
// also adds up from one slot to the next. So behind one a crowd pads for most of
// every slot, by so much that the mean is the rate in question, and a loss says
// that it did not fit.
type bucket struct {
	spills int // slots that lost much, and met no queue
}

func (b *bucket) take(r probe.Reading) {
	if r.Overflow != 0 && r.Overload() > fullLink && !r.Full && r.Slope < max(flat, 2*r.Error) {
		b.spills++
	} else if r.Slope > max(plain, 4*r.Error) {
		b.spills = 0 // CoDel drops early too, but it has a queue
	}
}

// found reports whether there is one to be measured. A budget needs no measuring,
// unless that keeps spilling.
func (b *bucket) found(st *Stance) bool {
	if st.Budgeted {
		return b.spills >= 6
	}
	return b.spills >= 2 || b.spills == 1 && st.Policed
}

// stretch returns a train that lifts sending to rate, as a mean over the slot.
func stretch(rate, sending units.Bitrate) (units.Bitrate, time.Duration) {
	return sending + (rate - sending).Times(float64(slotLength)/float64(stretchedLength)), stretchedLength
}

// spillage returns such a train's reading as a queue would have given it.
func spillage(r probe.Reading) probe.Reading {
	if r.Overflow != 0 || r.Lossy {
		r.Slope = min(max(r.Overload(), spilt), 4*spilt)
		r.Overflow, r.Lossy, r.Error = 0, false, flat
	}
	return r
}
