package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// The format has keys that the checker can judge, and that no client can act on.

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
