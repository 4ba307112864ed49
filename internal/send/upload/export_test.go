package upload

// BesideTCP reports whether the uplink's queue is taken for TCP's.
func (s *Source) BesideTCP() bool { return s.governor.besideTCP() }
