package viewer

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

// waitAfterReset returns what is waited out on a line that opened so long after the old relay last answered.
func waitAfterReset(opened time.Duration, released bool) time.Duration {
	l, now := lease{length: 800 * ms, released: released}, start.Add(100*ms)
	l.extend(start)
	var r reset
	var left remnant
	r.add(now, l, start)
	r.charge(now, start.Add(opened), &left)
	return max(0, left.ends.Sub(now))
}

func TestAResetIsNotTheRelaysWordOnALineThatIsNewerThanIt(t *testing.T) {
	if wait := waitAfterReset(50*ms, false); wait != 700*ms+margin {
		t.Errorf("a line that may be from a new address waits %v", wait)
	}
	if wait := waitAfterReset(50*ms, true); wait != 0 {
		t.Errorf("a relay that had said farewell is waited for %v", wait)
	}
}

// A firewall may reset one connection toward the viewer alone, and drop what the relay goes on sending.
func TestAResetThatAFirewallMadeIsWaitedOut(t *testing.T) {
	if testkit.KnownBug(t, "the standby starts at once") {
		return
	}
	if waitAfterReset(-time.Minute, false) == 0 {
		t.Error("the standby starts at once")
	}
}
