package tcp

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// A write to the sluice never waits. So a relay's WebSocket, which has one from the start, needs
// no queue and no goroutine to write: whoever has the datagrams does, and the kernel gets them in one call.

// writeDirectly is Write for a link without a queue.
func (l *Link) writeDirectly(trains []link.Train, expires units.Instant) {
	l.writing.Lock()
	defer l.writing.Unlock()
	select {
	case <-l.done:
		return
	default:
	}
	l.expiry.cork()
	for _, t := range trains {
		for _, data := range t.Datagrams {
			if !l.write(data, expires) {
				l.Close()
			}
		}
	}
	if l.expiry.uncork() != nil {
		l.Close()
	}
}

// finishDirectly lets a write that began before Close end first.
func (l *Link) finishDirectly() {
	l.writing.Lock()
	_ = l.expiry.uncork() // there is nobody left to tell
	l.writing.Unlock()
	l.finish()
}
