package tcp

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Unsent reports whether some of what was written has yet to leave, or may leave again.
func (l *Link) Unsent() bool {
	if l.Waiting() {
		return true
	}
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	return describe(l.conn).Resent > 0 && l.expiry.holdsVideo()
}

// Waiting reports whether some has yet to leave for the first time.
func (l *Link) Waiting() bool {
	waiting := l.waiting.Load() > 0 // in the order that it moves on
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	return waiting || len(l.expiry.sluice.held) > 0 || unsent(l.conn) > 0
}

// Backlog returns how long what waits for the window will take to leave.
func (l *Link) Backlog() time.Duration {
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	l.expiry.release() // or a window that has just opened would pass for one that is not in use
	return l.expiry.window.backlog(l.conn, len(l.expiry.sluice.held))
}

// Describe returns what the kernel says of the connection, and whether anything has waited since the last call.
func (l *Link) Describe() session.Connection {
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	c := describe(l.conn)
	c.Waiting = l.dawdled.Swap(false) || c.Waiting || len(l.expiry.sluice.held) > 0
	return c
}

// Ready reports whether one more datagram would leave at once, and behind no loss that has yet to be sent again.
func (l *Link) Ready() bool {
	waiting := int(l.waiting.Load()) // in the order that it moves on
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	l.expiry.release()
	return len(l.expiry.sluice.held) == 0 && ready(l.conn, waiting)
}
