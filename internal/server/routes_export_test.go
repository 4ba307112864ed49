package server

// Patterns returns every route of the public port.
func (s *Server) Patterns() []string { return s.routes().patterns }

// BeginLeaving has the relay answer its peers as it does once it has begun to hand on what it keeps.
func (s *Server) BeginLeaving() { s.leaving.Store(true) }
