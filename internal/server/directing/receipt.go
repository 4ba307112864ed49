package directing

import "slices"

// State is how far a direction is known to have got.
type State string

// The states, from the worst.
const (
	NoPilot     State = "no_pilot"    // every relay has said that it has no phone for the camera
	Unreached   State = "unreached"   // no phone was found, and some relay did not answer
	Unconfirmed State = "unconfirmed" // it was handed on, and may yet be shown
	Received    State = "received"    // a phone has it, and has not had it on the screen
	Shown       State = "shown"
)

func (s State) rank() int {
	return slices.Index([]State{NoPilot, Unreached, Unconfirmed, Received, Shown}, s)
}

// Receipt is the answer to a direction.
type Receipt struct {
	ID    string `json:"id"`
	State State  `json:"state"`
	Pilot string `json:"pilot,omitempty"` // who has received or been shown it
}

// bestOf tries all ways at once. It returns as soon as one has had the direction shown, and leaves the others to finish.
func bestOf[Way any](id string, ways []Way, try func(Way) Receipt) Receipt {
	receipts := make(chan Receipt, len(ways))
	for _, way := range ways {
		go func() { receipts <- try(way) }()
	}
	best := Receipt{ID: id, State: NoPilot}
	for left := len(ways); left > 0 && best.State != Shown; left-- {
		if r := <-receipts; r.State.rank() > best.State.rank() {
			best = r
		}
	}
	return best
}
