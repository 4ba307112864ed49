package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// resets is a shell whose connections carry nothing. It notes whose subflows were reset last.
type resets struct {
	feed.TCP
	session.SubflowSender
	last session.ID
}

func (*resets) OverTCP(session.ID) bool                                        { return true }
func (*resets) Connection(session.ID) session.Connection                       { return session.Connection{} }
func (*resets) Expire(session.ID, units.Instant, time.Duration, time.Duration) {}
func (*resets) Subflows(session.ID) session.SubflowSet                         { return 0 }
func (*resets) Backlog(session.ID) time.Duration                               { return 0 }
func (*resets) Unsent(session.ID) bool                                         { return false }
func (r *resets) ResetSubflows(id session.ID)                                  { r.last = id }

func TestAFarewellTakesBackWhatSubflowsHold(t *testing.T) {
	b, shell := newBench(10), new(resets)
	b.webSocket, b.config.TCP = true, shell
	id, _ := b.offer(insister)
	b.ping(id, 1, b.now)
	if b.ping(id, control.Farewell, b.now); shell.last != id {
		t.Error("they may go on sending video after the farewell has been answered")
	}
}
