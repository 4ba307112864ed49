package server

// Patterns returns every route of the public port.
func (s *Server) Patterns() []string { return s.routes().patterns }
