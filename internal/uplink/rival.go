package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// fullLink is more Slope than one viewer's own padding gives a link that TCP
	// keeps full.
	fullLink = 0.10
	// A crowd's padding gives such a link a Slope that grows with the crowd's part
	// of it. Under lightLoad there may be room for a layer more. Over heavyLoad the
	// queue could as well be the crowd's own.
	lightLoad, heavyLoad = 0.045, 0.06
	// rivalLasts spans several silences, since TCP too lets the queue empty at times.
	rivalLasts = 32 * time.Second
)

// rival tells TCP on a crowd's link from the crowd's own probes, which can keep
// a queue standing too. All who see one fall silent for the same round of slots.
// Only a queue that outlasts the silence is somebody else's.
type rival struct {
	hushed int // slots in a row
	until  units.Instant
	light  bool // the last stay slot met a queue, though the crowd's load is light
}

// begin starts a slot, and reports whether it is to be silent.
func (r *rival) begin(now units.Instant, s slot, st *Stance) bool {
	if st.Stood && r.hushed >= int(kinds)/2 {
		r.until = now.Add(rivalLasts)
	}
	if r.hushed++; !s.hush() || r.hushed == 1 && !(st.Standing && r.light) && now >= r.until {
		r.hushed = 0
	}
	return r.hushed > 0
}

// stayed takes the reading of a stay slot.
func (r *rival) stayed(reading probe.Reading) {
	r.light = reading.Behind && reading.Overload() < lightLoad
}

// tolerance returns the Slope that is no failure for a member of a crowd, with
// that bid. On a link that TCP keeps full, anything added goes into the queue.
func (r *rival) tolerance(now units.Instant, bid units.Bitrate, st *Stance) float64 {
	switch {
	case bid == 0 && now < r.until:
		return heavyLoad
	case bid == 0 && st.Standing:
		return lightLoad
	case now >= r.until || !r.light:
		return 0
	}
	// If all bid alike, and their bids would just fill the link without TCP, this
	// is the share of it that they add. TCP slows as the queue grows, and hides part.
	added := 1 - float64(st.Wire)/float64(bid)
	return 0.55 * added / float64(1+st.Height)
}
