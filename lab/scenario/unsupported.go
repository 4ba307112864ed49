package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// The format has keys that the checker can judge, and that no client can act on.

// Runnable returns an error if the scenario asks of a client what none can do.
func (s *Scenario) Runnable() error {
	for _, v := range s.Viewers {
		if v.Deadline != 0 {
			return fmt.Errorf("viewers %q have a deadline of %v, but no viewer can ask for a delayed picture; leave out deadline", v.Group, v.Deadline)
		}
	}
	return nil
}

// Caveats returns what the report of a run must say of clients that did less than the scenario describes.
func (s *Scenario) Caveats() []string {
	var groups []string
	for _, c := range s.Clients() {
		if len(c.OtherPaths) > 0 {
			groups = append(groups, c.Group)
		}
	}
	if groups == nil {
		return nil
	}
	return []string{fmt.Sprintf("No client can use several paths. These ran on their FIRST PATH ALONE, and are judged by what all their paths allow: %s.",
		strings.Join(slices.Compact(groups), ", "))}
}
