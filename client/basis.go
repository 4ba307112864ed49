package client

import (
	"fmt"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Basis is what a frame's age is measured from.
type Basis string

// The bases.
const (
	// Capture is when the picture was taken. Viewers are told that it is LIVE.
	Capture Basis = "capture"
	// Arrival is when the picture reached Steadycast, after a delay that nobody knows. It is STREAMING.
	Arrival Basis = "arrival"
	// Recorded is when the picture was played from a file. It is a RECORDING.
	Recorded Basis = "recorded"
)

// stated returns the basis that a publisher's configuration means.
func (b Basis) stated() (media.Basis, error) {
	switch b {
	case Capture, "":
		return media.FromCapture, nil
	case Arrival:
		return media.FromArrival, nil
	case Recorded:
		return media.FromPlayback, nil
	}
	return 0, fmt.Errorf("the Basis is %q; give %q, %q or %q", b, Capture, Arrival, Recorded)
}
