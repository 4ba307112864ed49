package scenario

import "github.com/steadycast/steadycast/lab/netem"

// ModelCaveats returns what a report must say of links that the lab is known to model too kindly.
func (s *Scenario) ModelCaveats() []string {
	for _, l := range s.Links {
		for _, lane := range []netem.Lane{l.Spec.Lane, l.Spec.Reverse} {
			flows := 0
			for _, c := range lane.Cross {
				if c.Flavour == netem.BBR {
					flows += max(c.Flows, 1)
				}
			}
			if flows > 1 {
				return []string{"Beside several BBR flows the lab loses fewer packets than Linux does, so these figures may be TOO GOOD."}
			}
		}
	}
	return nil
}
