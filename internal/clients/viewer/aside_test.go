package viewer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// dialled is a shell that only numbers its sessions.
type dialled struct {
	session.Shell
	last session.ID
}

func (d *dialled) Dial(session.Address, session.Request) session.ID { d.last++; return d.last }
func (*dialled) Stalled(session.ID) time.Duration                   { return 0 }
func (*dialled) Close(session.ID)                                   {}
func (*dialled) Send(session.ID, []byte, []byte)                    {}

// Nothing ends a killed relay's line by UDP, and it may rank before the line to the one that is back.
func TestAViewerThatStandsAsideHearsARelayBehindADeadOne(t *testing.T) {
	shell := new(dialled)
	v := New(Config{Relays: []session.Address{"a"}, Rand: rand.New(rand.NewPCG(1, 1))}, shell)
	v.StandAside(start)
	v.Advance(start)
	v.Opened(start, shell.last, session.Terms{})
	dead := v.lines.Line(shell.last)
	dead.PongAt = start

	now := start
	for shell.last == dead.Session && now.Sub(start) < time.Minute {
		now = now.Add(100 * ms)
		v.Advance(now)
	}
	v.Opened(now, shell.last, session.Terms{})
	if v.Stats().StandbyAnswering || v.lines.Standby() != dead {
		t.Fatal("the dead line is not the standby, or passes for one that answers")
	}
	v.lines.Line(shell.last).PongAt = now
	if !v.Stats().StandbyAnswering {
		t.Error("the relay that answers is not noticed")
	}
}
