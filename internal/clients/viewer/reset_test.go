package viewer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// waitAfterReset returns what a standby that opened so long after the old relay last answered
// is told to wait out, when the active WebSocket has ended 100 ms into a lease of 800.
func waitAfterReset(opened time.Duration, released bool) time.Duration {
	v := New(Config{Relays: []session.Address{"a", "b"}, Rand: rand.New(rand.NewPCG(1, 1))}, nil)
	terms, now := session.Terms{WebSocket: true}, start.Add(100*ms)
	v.lines.Activate(&failover.Line{Session: 1, Relay: "a", Terms: terms, PongAt: start})
	v.lease = lease{length: 800 * ms, released: released}
	v.lease.extend(start)
	v.Closed(now, 1, session.Refusal{Reason: session.Ended})

	standby := &failover.Line{Session: 2, Relay: "b", Terms: terms, Opened: start.Add(opened), PongAt: now}
	v.activate(now, standby, 800*ms)
	return standby.Grant.Wait
}

// A relay's kernel resets a connection that comes from a new address, and goes on sending to the old.
func TestAResetIsNotTheRelaysWordOnALineThatIsNewerThanIt(t *testing.T) {
	if wait := waitAfterReset(50*ms, false); wait != 701*ms+margin {
		t.Errorf("a line that may be from a new address waits %v", wait)
	}
	if wait := waitAfterReset(50*ms, true); wait != 0 {
		t.Errorf("a relay that had said farewell is waited for %v", wait)
	}
}

// A firewall may reset one connection toward the viewer alone, and drop what the relay goes on sending.
func TestAResetThatAFirewallMadeIsWaitedOut(t *testing.T) {
	if wait := waitAfterReset(-time.Minute, false); wait != 701*ms+margin {
		t.Errorf("the standby starts after %v", wait)
	}
}
