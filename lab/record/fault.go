package record

import (
	"time"

	"github.com/steadycast/steadycast/lab/scenario"
)

// Fault is the start or the end of one fault on one relay, as it really hit.
// An end is stamped just before the relay is woken, restarted or reconnected.
type Fault struct {
	At    time.Duration
	Relay int
	Do    Action
	Over  bool // this is the end of the earlier Fault that is otherwise alike
	// From and Direction say what Isolate or Split cuts.
	From      Side
	Direction Direction
	// Zone is the zone or region whose fault this is a part of, if any.
	Zone scenario.Place
}

// Action is a kind of fault, by its name in a scenario.
type Action string

// The actions.
const (
	Kill         Action = "kill"
	Pause        Action = "pause"
	Isolate      Action = "isolate"
	Stall        Action = "stall" // recorded once for every time that the relay is frozen
	SlowFeedback Action = "slow_feedback"
	Degrade      Action = "degrade"
	Drain        Action = "drain"
	ControlDown  Action = "control_down"
	Split        Action = "split" // of a Zone, and of no relay
)

// Side is whom a relay is cut off from. Empty means All.
type Side string

// The sides.
const (
	All     Side = "all"
	Viewers Side = "viewers"
	Cameras Side = "cameras"
	Cluster Side = "cluster"
)

// Direction is which packets a cut loses, as the relay sees them. Empty means Both.
type Direction string

// The directions.
const (
	Both     Direction = "both"
	Inbound  Direction = "inbound"
	Outbound Direction = "outbound"
)
