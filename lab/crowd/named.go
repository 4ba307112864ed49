package crowd

import "github.com/steadycast/steadycast/internal/protocol/session"

// Named is a client's shell whose offers carry its name, so that each can go on the client's own connections.
type Named struct {
	session.Shell
	Name string
}

// Dial implements session.Shell.
func (n Named) Dial(relay session.Address, request session.Request) session.ID {
	request.Viewing = n.Name
	return n.Shell.Dial(relay, request)
}
