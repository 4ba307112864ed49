package ingest

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// A sender that has closed its socket answers anything from us with a reset, which destroys the video that its kernel still holds.
// So a caller is given a window that it never fills, and is acknowledged only if it asks for that, or waits for it all the same.

const (
	// acknowledgeEvery is within any window that a peer may keep to.
	acknowledgeEvery = 1 << 19
	// firstWindow is what the library tells a caller as it connects, and wideWindow what it is told once it is let in.
	firstWindow, wideWindow = 2_500_000, 1<<31 - 1
	// awaitsAck is the silence at the end of the first window which shows that a caller keeps to that.
	awaitsAck = 300 * time.Millisecond
)

// rtmpAcks is how many bytes have come, how many were acknowledged, and how often that is due (§5.4.3).
type rtmpAcks struct {
	received    *bytecounter.Reader
	write       func(message.Message) error
	last, every uint64
}

// widen tells a caller that it need not wait.
func (a *rtmpAcks) widen() error {
	const hard = 0
	return errors.Join(a.write(&message.SetWindowAckSize{Value: wideWindow}), a.write(&message.SetPeerBandwidth{Value: wideWindow, Type: hard}))
}

// setWindow takes the window that the peer keeps to.
func (a *rtmpAcks) setWindow(size uint32) {
	if a.every = uint64(size / 2); size < wideWindow {
		a.every = min(a.every, acknowledgeEvery)
	}
}

func (a *rtmpAcks) owed() uint64 { return a.received.Count() - a.last }

func (a *rtmpAcks) sendIfDue() {
	if a.owed() > a.every {
		a.send()
	}
}

func (a *rtmpAcks) send() {
	a.last = a.received.Count()
	_ = a.write(&message.Acknowledge{Value: uint32(a.last)}) // if the peer has gone, what it sent is still read
}

// windowWatch reads a caller's socket, and acknowledges it if it stops at the end of a window of the first size.
// The link may stall there by chance, so only after a second time is it acknowledged before it stops.
type windowWatch struct {
	net.Conn
	acks  *rtmpAcks
	stops int
}

func (w *windowWatch) Read(b []byte) (int, error) {
	if owed := w.acks.owed(); owed < firstWindow-acknowledgeEvery || owed > firstWindow+acknowledgeEvery {
		return w.Conn.Read(b)
	}
	w.SetReadDeadline(time.Now().Add(awaitsAck))
	n, err := w.Conn.Read(b)
	w.SetReadDeadline(time.Time{})
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	if w.stops++; w.stops == 2 {
		w.acks.setWindow(firstWindow)
	}
	w.acks.send()
	return w.Conn.Read(b)
}
