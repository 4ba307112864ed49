package transport

import (
	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// SendFrame implements wire.FrameSender.
func (e *Endpoint) SendFrame(id session.ID, f wire.Frame) {
	loop := e.running()
	if p := loop.engine.peer(id); p != nil && p.takesFrames() {
		loop.engine.sendFrame(p, &f)
	} else {
		f.SendEach(e, id)
	}
}

// Prefetch implements session.Prefetcher.
func (e *Endpoint) Prefetch(id session.ID) {
	if p := e.running().engine.peers[id]; p != nil {
		prefetch.Until(p, &p.firstPath)
	}
}

// takesFrames reports whether the session's video goes to the outbox packet for packet, in a tunnel or bare.
func (p *peer) takesFrames() bool {
	onChannel := p.tunnelled && p.audio.payloadType == 0
	rerouted := p.several != nil || p.fragments != nil
	return p.state == open && !onChannel && !rerouted
}

// sendFrame looks up the session's place in the outbox once, for all of the packets.
func (e *engine) sendFrame(p *peer, f *wire.Frame) {
	e.hadVideo = true
	to := e.outbox.To(e.now, &p.Stream)
	for i := range f.Len() {
		if head, body := f.Packet(i); tooLarge(head, body) {
			e.count.Drop(Unsendable, 1)
		} else {
			e.post(p, &to, head, body)
		}
	}
}
