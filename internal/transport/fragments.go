package transport

import (
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/fragment"
)

// recordHeaders is what DTLS adds to the part of a handshake message that it takes for its MTU.
const recordHeaders = 25

// allowFragments lets a session split its datagrams, if both its ends are relays.
func (e *engine) allowFragments(p *peer, request session.Request) {
	if request.Role == session.Pull || request.Edge != "" {
		p.fragments = &fragment.Path{Write: func(head, body []byte) { e.outbox.Add(e.now, &p.Stream, head, body) }}
	}
}
