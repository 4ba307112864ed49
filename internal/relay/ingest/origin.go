package ingest

// describe tells the camera whose video it holds, and what its timestamps are measured from.
// What was said of another timeline is never used, and a stock encoder proves nothing of capture.
func (s *Session) describe() {
	if s.time.Timeline == s.timeline {
		s.camera.Basis = s.time.Basis
	}
	if !s.Relayed {
		s.camera.Publisher = s.Publisher
	} else if names := s.steered.names; names.Timeline == s.timeline {
		s.camera.Publisher = names.Publisher
	}
}
