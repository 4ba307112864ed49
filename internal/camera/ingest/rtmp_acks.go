package ingest

import (
	"cmp"
	"errors"
	"net"
	"os"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// A sender that has closed its socket answers anything from us with a reset, which destroys the video that its kernel still holds.
// So a caller is given a window that it never fills. A peer that wants acknowledgements all the same gets them only when
// it has no queue: while its video is on time, or once all has come that its window lets it send.

const (
	// acknowledgeEvery is within any window that a peer may keep to.
	acknowledgeEvery = 1 << 19
	// firstWindow is what the library tells a caller as it connects, and wideWindow what it is told once it is let in.
	firstWindow, wideWindow = 2_500_000, 1<<31 - 1
	// awaitsAck is the silence at the end of a window which shows that a peer keeps to that. Anywhere else it takes awaitsAckLong.
	awaitsAck, awaitsAckLong = 300 * time.Millisecond, 2 * time.Second
)

// rtmpAcks is how many bytes have come, how many were acknowledged, and when that is due (§5.4.3).
type rtmpAcks struct {
	received    *bytecounter.Reader
	write       func(message.Message) error
	last, every uint64
	window      uint64 // the peer's, or 0 if it has stated none that it could fill
	stops       int    // in which it seemed to wait
	stopsAt     uint64 // the fewest bytes that were owed at one
	pace        rtmpPace
}

// rtmpPace tells from a sender's timestamps whether it has a queue.
type rtmpPace struct {
	zero   time.Time // when its timestamps began, by the quickest picture
	at     time.Time
	stamp  time.Duration
	queued bool
}

// picture takes one's arrival and timestamp.
func (p *rtmpPace) picture(now time.Time, stamp time.Duration) {
	const late, draining, slowClock = 150 * time.Millisecond, 10 * time.Millisecond, 1000
	zero := now.Add(-stamp)
	if p.at.IsZero() || p.stamp-stamp > time.Second { // its timestamps begin again
		p.zero = zero
	}
	behind := zero.Sub(p.zero)
	p.queued = behind > late || behind < -draining
	p.zero = p.zero.Add(min(behind, now.Sub(p.at)/slowClock))
	p.at, p.stamp = now, stamp
}

// widen tells a caller that it need not wait.
func (a *rtmpAcks) widen() error {
	const hard = 0
	return errors.Join(a.write(&message.SetWindowAckSize{Value: wideWindow}), a.write(&message.SetPeerBandwidth{Value: wideWindow, Type: hard}))
}

// setWindow takes the window that the peer keeps to.
func (a *rtmpAcks) setWindow(size uint32) {
	a.window, a.every = 0, uint64(size/2)
	if size < wideWindow {
		a.window, a.every = uint64(size), min(a.every, acknowledgeEvery)
	}
}

func (a *rtmpAcks) owed() uint64 { return a.received.Count() - a.last }

// waits reports whether the peer keeps to a window. Its link may stall by chance, so that takes two stops.
func (a *rtmpAcks) waits() bool { return a.stops >= 2 }

func (a *rtmpAcks) sendIfDue() {
	if owed := a.owed(); owed > a.every && !a.pace.queued || a.waits() && owed >= a.stopsAt {
		a.send()
	}
}

func (a *rtmpAcks) send() {
	a.last = a.received.Count()
	_ = a.write(&message.Acknowledge{Value: uint32(a.last)}) // if the peer has gone, what it sent is still read
}

// patience returns how long a silence must be to show that the peer waits for us, or 0 if none would.
func (a *rtmpAcks) patience() time.Duration {
	if a == nil {
		return 0
	}
	owed, window := a.owed(), cmp.Or(a.window, firstWindow)
	switch slack := min(window/2, acknowledgeEvery); {
	case window-slack < owed && owed <= window+slack:
		return awaitsAck
	case owed > a.every:
		return awaitsAckLong
	}
	return 0
}

// stopped takes such a silence.
func (a *rtmpAcks) stopped() {
	a.stops, a.stopsAt = a.stops+1, min(a.owed(), cmp.Or(a.stopsAt, a.owed()))
	if a.waits() && a.window == 0 {
		a.setWindow(firstWindow)
	}
	a.send()
}

// windowWatch reads a peer's socket, and acknowledges a peer that has stopped for that.
type windowWatch struct {
	net.Conn
	acks *rtmpAcks
}

func (w *windowWatch) Read(b []byte) (int, error) {
	patience := w.acks.patience()
	if patience == 0 {
		return w.Conn.Read(b)
	}
	w.SetReadDeadline(time.Now().Add(patience))
	n, err := w.Conn.Read(b)
	w.SetReadDeadline(time.Time{})
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	w.acks.stopped()
	return w.Conn.Read(b)
}
