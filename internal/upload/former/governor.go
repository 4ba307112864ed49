package former

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// governor decides how many layers an uplink carries. It outlives sessions.
type governor interface {
	// layers returns how many the uplink has room for, and how many are being sent.
	// One that is shed before it has done harm goes on for a moment.
	layers(now units.Instant) (carried, sending int)
	// observe takes a report's reading. It reports whether the load has changed, so
	// that what is in flight says nothing of it from now on.
	observe(now units.Instant, r reading, f *flight, l load) (changed bool)
	// conditions describes an uplink that carries video at that rate.
	conditions(now units.Instant, f *flight, video units.Bitrate) conditions
	// interrupt forgets what was being measured.
	interrupt(now units.Instant)
}

// load is what the camera asks of the uplink.
type load struct {
	needs   needs
	backlog time.Duration // how long packets are waiting to be sent
	broke   bool          // a frame has gone stale while it waited
	// spare is how long a new packet could wait, here or on the way, and still be of use.
	spare time.Duration
}

// conditions is what the order of packets, their repairs and their parity go by.
type conditions struct {
	ceiling  units.Bitrate // the most that a burst can cross the link at
	capacity units.Bitrate // what may be counted on, or unbounded
	policed  bool
	// elastic says that the queue is TCP's, and mayYield that it could prove to be.
	elastic, mayYield bool
	// standing says that the queue has outlasted all that we could do about it.
	standing bool
	// crowdedOut is the share of packets at which TCP's full queue begins a run of losses.
	crowdedOut float64
}
