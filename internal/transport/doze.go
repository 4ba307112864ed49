package transport

import (
	"context"
	"net"
	"sync"

	"github.com/pion/dtls/v3"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Once it has made the keys, DTLS has nothing to do for a session without a
// channel but hear or say goodbye. Yet it keeps three goroutines and a hundred
// objects, which at thousands of sessions are most of the collector's work, and
// video waits for that. So it dozes: only its state is kept, until the goodbye.

// mayDoze reports whether p's DTLS is idle. SRTP from the far end shows that it
// needs no part of the handshake again.
func (p *peer) mayDoze() bool {
	return p.state == open && !p.wantsChannel && p.rouse == nil && p.opener.Heard() && !p.dtls.unfinished
}

// doze stops p's DTLS without a word. Its state is read when it can send no more,
// and is resumed at most once, so no nonce is ever used twice.
func (e *engine) doze(p *peer) {
	state := p.dtls.state
	p.dtls.Close()
	p.dtls = e.newPipe(p)
	p.rouse = sync.OnceFunc(func() {
		e.attend(p, func(pipe *pipe) session.Refusal {
			resumed := make(chan struct{})
			conn, err := dtls.ResumeWithOptions(<-state, gated{pipe, resumed}, pipe.LocalAddr(), dtls.WithLoggerFactory(silent))
			if err == nil {
				err = conn.HandshakeContext(context.Background()) // which sends nothing
			}
			if close(resumed); err != nil {
				pipe.Close()
				return session.Refusal{Reason: session.Ended, Detail: "DTLS could not be resumed: " + err.Error()}
			}
			return e.converse(p, pipe, conn)
		})
	})
}

// rouseDTLS has DTLS awake for the rest of the session.
func (p *peer) rouseDTLS() {
	if p.rouse != nil {
		p.rouse()
	}
}

// gated is a pipe that cannot be read until it is opened. While Pion resumes,
// it would take any bad record for a failed handshake.
type gated struct {
	*pipe
	open chan struct{}
}

func (g gated) ReadFrom(b []byte) (int, net.Addr, error) {
	<-g.open
	return g.pipe.ReadFrom(b)
}
