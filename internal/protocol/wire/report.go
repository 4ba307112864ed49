package wire

import "time"

// Tick is the resolution of arrival times in a Report.
const Tick = 250 * time.Microsecond

const (
	reportHeader      = 20
	ticksPerReference = 256 // a report's reference time counts in 64 ms

	// maxArrivals bounds what a few hostile bytes can make a parser write. Only
	// a report that follows an outage is longer, and its start is all losses.
	maxArrivals = 2048
)

// A packet's status is also how many bytes its arrival time takes.
const (
	lost = iota
	smallDelta
	largeDelta
)

// Arrival is what became of one packet.
type Arrival struct {
	Received bool
	// At is on the receiver's clock, so only differences mean anything.
	At time.Duration
}

// Report is one transport-wide feedback packet. Keep one for each session and
// parse into it: it reuses its memory, and carries arrival times over the wrap
// of the receiver's clock.
//
// A packet reported lost may yet arrive. The next report then starts from it,
// and repeats the arrivals that followed.
type Report struct {
	Count    uint8  // rises by one with each report, so a gap is a lost report
	Base     uint16 // the TransportSeq of Arrivals[0]
	Arrivals []Arrival

	reference int64
	begun     bool // a report has been read, so reference is known
}

// Parse reads a packet of KindReport into r. After an error r has no Arrivals.
func (r *Report) Parse(packet []byte) error {
	r.Arrivals = r.Arrivals[:0]
	if len(packet) < reportHeader {
		return ErrMalformed
	}
	count, chunksEnd := int(be.Uint16(packet[14:])), reportHeader
	for covered := 0; covered < count; chunksEnd += 2 {
		if chunksEnd+2 > len(packet) {
			return ErrMalformed
		}
		covered += chunk(be.Uint16(packet[chunksEnd:])).len()
	}

	skip := max(0, count-maxArrivals)
	// The first reference time is read without a sign, so that the clock starts above
	// zero whatever the receiver's uptime. Each later one is the nearest to the last.
	reference := int64(be.Uint32(packet[16:]) >> 8)
	if r.begun {
		reference = r.reference + int64(int32(uint32(reference-r.reference)<<8)>>8)
	}
	at := time.Duration(reference) * ticksPerReference * Tick
	arrivals, deltas := r.Arrivals, packet[chunksEnd:]
	for offset, done := reportHeader, 0; done < count; offset += 2 {
		c := chunk(be.Uint16(packet[offset:]))
		i, n := 0, min(c.len(), count-done)
		if c.isRunOfLosses() {
			i = max(0, skip-done)
		}
		for ; i < n; i++ {
			status := c.status(i)
			switch {
			case status > largeDelta || status > len(deltas):
				return ErrMalformed
			case status == smallDelta:
				at += time.Duration(deltas[0]) * Tick
			case status == largeDelta:
				at += time.Duration(int16(be.Uint16(deltas))) * Tick
			}
			deltas = deltas[status:]
			if done+i >= skip {
				arrivals = append(arrivals, Arrival{Received: status != lost, At: at})
			}
		}
		done += n
	}
	r.Count, r.Base = packet[19], be.Uint16(packet[12:])+uint16(skip)
	r.Arrivals, r.reference, r.begun = arrivals, reference, true
	return nil
}

// chunk is the statuses of several packets: a run of one status, 14 of one bit
// each, or 7 of two bits each.
type chunk uint16

const (
	vectorBit chunk = 0x8000
	twoBits   chunk = 0x4000
	maxRun          = 0x1fff
)

func (c chunk) isRunOfLosses() bool { return c <= maxRun }

func (c chunk) len() int {
	switch {
	case c&vectorBit == 0:
		return int(c & maxRun)
	case c&twoBits == 0:
		return 14
	}
	return 7
}

func (c chunk) status(i int) int {
	switch {
	case c&vectorBit == 0:
		return int(c >> 13)
	case c&twoBits == 0:
		return int(c >> (13 - i) & 1)
	}
	return int(c >> (12 - 2*i) & 3)
}

// pack returns the chunk that covers the most of statuses.
func pack(statuses []byte) chunk {
	run, oneBitEach := 1, true
	for run < min(len(statuses), maxRun) && statuses[run] == statuses[0] {
		run++
	}
	for _, status := range statuses[:min(len(statuses), 14)] {
		oneBitEach = oneBitEach && status != largeDelta
	}
	c, width := vectorBit, 1
	if !oneBitEach {
		c, width = vectorBit|twoBits, 2
	}
	if run >= min(c.len(), len(statuses)) {
		return chunk(statuses[0])<<13 | chunk(run)
	}
	for i, status := range statuses[:min(len(statuses), c.len())] {
		c |= chunk(status) << (14 - width*(i+1))
	}
	return c
}
