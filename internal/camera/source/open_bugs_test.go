package source

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// A forwarder whose link is out looks the same, and needs the opposite: see TestAQueueBehindAForwarderOutlastsAnOutageOfMinutes.
func TestAOneClientCameraThatSaysNothingAtAllIsSoonRecordedAgainByDefault(t *testing.T) {
	if testkit.KnownBug(t, `it is unrecorded for 10m0s`) {
		return
	}
	const neverAnswers = time.Hour
	if held := heldWhileCallsAreDropped(neverAnswers); held > 2*unservedPatience {
		t.Errorf("it is unrecorded for %v", held)
	}
}
