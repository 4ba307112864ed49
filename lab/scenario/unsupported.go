package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// Caveats returns what the report of a drill must say of clients that did less than the scenario describes.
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
	return []string{fmt.Sprintf("A drill gives a client one path. These ran on their FIRST PATH ALONE, and are judged by what all their paths allow: %s.",
		strings.Join(slices.Compact(groups), ", "))}
}
