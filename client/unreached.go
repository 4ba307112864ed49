package client

import (
	"cmp"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/transport"
)

// unreachedAfter is how long a publisher's relay may be silent, and still count as its relay. A failover takes far less.
const unreachedAfter = 2500 * time.Millisecond

// publisherStats puts together what the machine and its shell know. The active relay's answer is overdue by late.
func publisherStats(s publisher.Stats, late time.Duration, obstacle transport.Obstacle) PublisherStats {
	stats := PublisherStats{Relay: string(s.Relay), Standby: string(s.Standby), Problem: detail(s.Refusal), Failovers: s.Failovers, Displaced: s.Displaced}
	if s.Relay != "" && late < unreachedAfter {
		return stats
	}
	if obstacle.Accepted || stats.Problem == "" { // a relay that takes the offer says more than another that does not
		stats.Problem = obstacle.Cause
	}
	if s.Relay != "" {
		stats.Relay, stats.Standby = "", ""
		stats.Problem = fmt.Sprintf("%s has stopped answering: %s", s.Relay, cmp.Or(stats.Problem, "is the network down?"))
	}
	return stats
}
