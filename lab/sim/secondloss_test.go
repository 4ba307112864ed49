package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The dial for its next standby is put off for as long as the queue stands.
func TestASecondLossBesideAnUploadIsOverInTime(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `the second loss stopped the picture`) {
		return
	}
	const faults = "{at: 22s, do: kill, relay: busiest}, {at: 30s, do: kill, relay: busiest}"
	var longest time.Duration
	for seed := uint64(1); seed <= 10; seed++ {
		s := newStory(t, seed, strings.Replace(fmt.Sprintf(uploadScenario, 500*time.Millisecond, uploadBegins, byUDP, time.Second, faults), "relays: 2", "relays: 4", 1))
		s.film(0)
		s.until(40 * time.Second)
		longest = max(longest, s.longestGap(0, 30*time.Second))
	}
	if longest > 8*time.Second {
		t.Errorf("it stayed dark for %v", longest)
	} else if longest > 3*time.Second {
		t.Errorf("the second loss stopped the picture for %v", longest)
	}
}
