package scenario

import (
	"slices"
	"strconv"
	"time"
)

// EdgeName returns a name for the zone if it can only dial out, and so is no member of the cluster. Otherwise it returns "".
func (z Zone) EdgeName() string {
	if z.Behind == nil || z.Inbound {
		return ""
	}
	return "edge-" + strconv.Itoa(*z.Behind)
}

// Members returns the relays that an edge has by a time, or with no name, those of the cluster.
func (s *Scenario) Members(edge string, at time.Duration) []int {
	return slices.DeleteFunc(s.Fleet(at), func(relay int) bool { return s.ZoneOf(relay).EdgeName() != edge })
}
