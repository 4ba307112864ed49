package transport

import (
	"errors"
	"io"
	"slices"

	"github.com/pion/sctp"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/jsep"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// maxBuffered is a few seconds of control messages. Each is soon replaced by
	// a newer one, so there is no use in queueing more.
	maxBuffered = 8 << 10
	// maxRTO, in milliseconds, keeps SCTP from backing off for seconds after a
	// loss: a viewer's lease lives on these messages.
	maxRTO = 400
	// tunnelWindow is a second of the top layer. The feed has a congestion controller
	// of its own, so SCTP's window never falls below this, and what would not fit is
	// dropped: nothing waits here, to leave when it is late or its lease is over.
	tunnelWindow = 512 << 10
	// tunnelMTU lets a video packet cross in one piece.
	tunnelMTU = 1340
)

// runChannel carries the RTCP of a page, which cannot send any by SRTP, and what
// goes to it unless audio does that. Both ends know the channel beforehand: stream 0,
// unordered and never retransmitted. It runs off the loop until the connection ends.
func (e *Endpoint) runChannel(p *peer, conn records) {
	association, err := sctp.ClientContext(p.ctx,
		sctp.WithNetConn(conn), sctp.WithLoggerFactory(silent), sctp.WithRTOMax(maxRTO),
		sctp.WithMinCwnd(2*tunnelWindow), sctp.WithMTU(tunnelMTU),
		sctp.WithMaxReceiveBufferSize(16*jsep.MaxMessage), sctp.WithMaxMessageSize(jsep.MaxMessage))
	if err != nil {
		return
	}
	defer association.Close()
	stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary)
	if err != nil {
		return
	}
	stream.SetReliabilityParams(true, sctp.ReliabilityTypeRexmit, 0)
	e.inbox.put(func(units.Instant) { p.channel = stream })

	buffer := make([]byte, jsep.MaxMessage)
	for {
		n, err := stream.Read(buffer)
		if errors.Is(err, io.ErrShortBuffer) {
			e.count.drop(Garbage, 1)
		}
		if err != nil {
			return
		}
		e.receiveOnChannel(p, slices.Clone(buffer[:n]))
	}
}

func (e *Endpoint) receiveOnChannel(p *peer, message []byte) {
	if _, _, ok := control.Parse(message); !ok && !(p.Tunnel.Agreed && len(message) >= minDatagram && isRTCP(message)) {
		e.count.drop(Garbage, 1)
		return
	}
	arrived := Now()
	queued := e.inbox.offer(func(now units.Instant) {
		if p.state == open {
			p.heard = now
			e.machine.Receive(now, arrived, p.id, message)
		}
	})
	if !queued {
		e.count.drop(Overflow, 1)
	}
}

func (e *Endpoint) sendOnChannel(p *peer, message []byte) {
	limit := uint64(maxBuffered)
	if p.Tunnel.Agreed {
		limit = tunnelWindow
	}
	switch {
	case p.channel == nil:
		e.count.drop(Early, 1)
	case p.channel.BufferedAmount() > limit:
		e.count.drop(Overflow, 1)
	default:
		if _, err := p.channel.WriteSCTP(message, sctp.PayloadTypeWebRTCBinary); err != nil {
			e.count.drop(Unsendable, 1)
		}
	}
}
