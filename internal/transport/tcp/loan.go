package tcp

import (
	"os"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// TCP sends what was lost again, however old it has grown. A lease ends that, but a plain player has none, would
// show the frame, and may never replace a connection that is reset. So its bytes are only lent to the kernel, in
// pages that we can still write to, and a packet that is due and unacknowledged is spoilt where it lies.

// freeEvery is a whole number of pages of any size but the huge.
const freeEvery = 64 << 10

// loan is what the kernel has been lent of a plain player's stream. expiry.mu guards it.
type loan struct {
	pages   *os.File     // each byte at its place in the stream; nil if the kernel is given copies
	freed   int64        // and none before this, but in a huge page that reaches past it
	packets []heldPacket // those of video that are all the kernel's, and may be sent yet
	failed  bool         // so the rest goes as copies
}

// lends reports whether what is handed over now can be spoilt later. Hold x.mu.
func (x *expiry) lends() bool { return x.loan.pages != nil && !x.loan.failed && x.timer == nil }

// lend is sendNow for a plain player. Hold x.mu.
func (x *expiry) lend(b []byte) (int, error) {
	l := &x.loan
	if x.handed()-l.freed >= 2*freeEvery {
		if to := x.acknowledged() &^ (freeEvery - 1); to > l.freed {
			if err := freePages(l.pages, l.freed, to); err != nil {
				return 0, err
			}
			l.freed = to
		}
	}
	return lendNow(x.conn, l.pages, x.handed(), b)
}

// acknowledged returns how many bytes the kernel is done with. Hold x.mu.
func (x *expiry) acknowledged() int64 { return x.handed() - unacknowledged(x.conn) }

// spoilLent spoils the packets that are due, and returns when the next will be. Hold x.mu.
func (x *expiry) spoilLent() units.Instant {
	l, next := &x.loan, units.Never
	if len(l.packets) == 0 {
		return next
	}
	acknowledged, now, fresh := x.acknowledged(), link.Now(), l.packets[:0]
	for _, p := range l.packets {
		switch {
		case p.to <= acknowledged:
		case now < p.due:
			fresh, next = append(fresh, p), min(next, p.due)
		case l.spoil(max(p.from+framing, acknowledged), p.to) != nil:
			x.expire()
		}
	}
	l.packets = fresh
	return next
}

func (l *loan) spoil(from, to int64) error {
	b := make([]byte, to-from)
	if _, err := l.pages.ReadAt(b, from); err != nil {
		return err
	}
	spoil(b)
	_, err := l.pages.WriteAt(b, from)
	return err
}

// spoil changes every byte, since the far end may have any of them already.
func spoil(b []byte) {
	for i := range b {
		b[i] ^= 0xff
	}
}

// end follows the connection's close. What the kernel still has it keeps. Hold x.mu.
func (l *loan) end() {
	if l.pages != nil {
		l.pages.Close()
	}
	*l = loan{}
}
