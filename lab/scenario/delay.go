package scenario

import "time"

// MaxDelay returns the longest deadline of any viewer, which relays must allow, or zero if all pictures are live.
func (s *Scenario) MaxDelay() (longest time.Duration) {
	for i := range s.Viewers {
		longest = max(longest, s.Viewers[i].Deadline)
	}
	return longest
}
