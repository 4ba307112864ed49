package wire

import (
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A Recorder remembers between so many packets. The least is also how far
	// out of order a packet may be and still be reported.
	minRecorded, maxRecorded = 128, 2048
	// perReport keeps a report within one datagram, however its packets arrived.
	perReport = 480
)

// Recorder notes when packets arrive, and makes transport-wide reports as
// Chromium does: a duplicate is ignored, and a packet that comes after it was
// reported lost is reported again with all that followed it.
//
// The zero Recorder is ready to use.
type Recorder struct {
	ticks      []uint32 // a ring by sequence number; zero for not arrived
	unreported int64
	end        int64 // one past the highest sequence number
	count      uint8
}

// Record notes that the packet with that TransportSeq arrived, and reports
// whether it shows that some before it are missing.
func (r *Recorder) Record(seq uint16, arrived units.Instant) (gap bool) {
	if r.ticks == nil {
		r.ticks, r.unreported, r.end = make([]uint32, minRecorded), int64(seq), int64(seq)
	}
	n := Unwrap(r.end, seq)
	if n < r.end-maxRecorded {
		// No network reorders so far: more than half the numbers were lost.
		n += 1 << 16
	}
	for n-r.unreported >= int64(len(r.ticks)) && len(r.ticks) < maxRecorded {
		r.grow()
	}
	size, gap := int64(len(r.ticks)), n > r.end
	for r.end = max(r.end, n-size); r.end <= n; r.end++ {
		*r.slot(r.end) = 0
	}
	if n >= r.end-size && *r.slot(n) == 0 {
		*r.slot(n) = max(1, uint32(arrived/units.Instant(Tick)))
		r.unreported = max(min(r.unreported, n), r.end-size)
	}
	return gap
}

// Pending reports whether there is anything to report.
func (r *Recorder) Pending() bool { return r.unreported < r.end }

// Append appends a report to b, if one is Pending. After very many packets
// another may still be.
func (r *Recorder) Append(b []byte, ssrc uint32) []byte {
	if !r.Pending() {
		return b
	}
	first := r.unreported
	for *r.slot(first) == 0 { // the last packet has always arrived
		first++
	}
	reference := *r.slot(first) / ticksPerReference

	var statusRoom [perReport]byte
	var deltaRoom [2 * perReport]byte
	statuses, deltas, previous := statusRoom[:0], deltaRoom[:0], reference*ticksPerReference
scan:
	for n := r.unreported; n < min(r.end, r.unreported+perReport); n++ {
		at := *r.slot(n)
		switch delta := int32(at - previous); {
		case at == 0:
			statuses = append(statuses, lost)
		case delta >= 0 && delta <= math.MaxUint8:
			statuses, deltas, previous = append(statuses, smallDelta), append(deltas, byte(delta)), at
		case delta >= math.MinInt16 && delta <= math.MaxInt16:
			statuses, deltas, previous = append(statuses, largeDelta), be.AppendUint16(deltas, uint16(delta)), at
		default:
			break scan // the next report has a reference time of its own
		}
	}

	start := len(b)
	b = be.AppendUint16(beginFeedback(b, KindReport, ssrc), uint16(r.unreported))
	b = be.AppendUint32(be.AppendUint16(b, uint16(len(statuses))), reference<<8|uint32(r.count))
	r.unreported += int64(len(statuses))
	r.count++
	for len(statuses) > 0 {
		c := pack(statuses)
		b, statuses = be.AppendUint16(b, uint16(c)), statuses[min(c.len(), len(statuses)):]
	}
	return finish(append(b, deltas...), start)
}

func (r *Recorder) slot(n int64) *uint32 { return &r.ticks[n&int64(len(r.ticks)-1)] }

func (r *Recorder) grow() {
	grown := make([]uint32, 2*len(r.ticks))
	for n := r.end - int64(len(r.ticks)); n < r.end; n++ {
		grown[n&int64(len(grown)-1)] = *r.slot(n)
	}
	r.ticks = grown
}
