package uplink

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// Stance is where one viewer stands.
type Stance struct {
	Height  int           // how many layers it could step down
	Wanting bool          // there is a higher layer, whether or not it may bid for it
	Wire    units.Bitrate // what it is sending
	// The capacity that its layer needs to be kept, and to have been taken.
	// Both are zero if it is to send no padding for that.
	Stay, Hold units.Bitrate
	// What the next layer needs, and the best that its own link has proved.
	// Both are zero if it is not to bid.
	Next, Best units.Bitrate

	Newcomer  bool // it has only just begun to watch, or to recover
	Unsettled bool // it began lately enough that its layer may still be changing
	Resumed   bool // it came from another relay, which would have known of a crowd
	Seasoned  bool // it has watched for long enough to have met any crowd
	Hurt      bool // it is in a crowd, and its picture lately broke on the base layer

	// What it has found of its link by itself.
	Proved    bool          // it has just passed a probe for Best
	Roomy     bool          // it is on the base layer, though far more would fit
	Carried   units.Bitrate // the most that has got through
	Limit     units.Bitrate // where it was last found full, or zero
	Policed   bool
	Contested bool    // it has the link to itself, but for TCP
	Alone     float64 // the Slope that its last probe then gave the link, or zero

	Lone     bool // nobody else at this relay has its address
	Budgeted bool // its site's capacity is known
	Granted  bool // and has room for Best

	Busy   bool          // it cannot send a train now
	Budget time.Duration // the queue that a train may build
}

// Move is what a viewer is to do.
type Move uint8

// The moves.
const (
	None      Move = iota
	Keep           // its layer has just been shown to fit
	Climb          // to the next layer
	ClimbBest      // to the best
	Yield          // one layer
)
