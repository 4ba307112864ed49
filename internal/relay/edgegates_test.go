package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// noVideoPort is a shell none of whose dials gets anywhere.
type noVideoPort struct{ *bench }

func (noVideoPort) Stalled(session.ID) time.Duration { return 2 * time.Second }

func (s noVideoPort) Dial(relay session.Address, _ session.Request) session.ID {
	s.lastID, s.dialled[relay] = s.lastID+1, true
	return s.lastID
}

func TestAnEdgeTriesItsSparesWhileItsGatesCarryNoVideo(t *testing.T) {
	for name, begin := range map[string]func(b *bench) (step func()){
		"a pull": func(b *bench) func() {
			id, _ := b.offer(session.Request{Role: session.Watch, Camera: "cam", Steered: true})
			return func() {
				b.Receive(b.now, b.now, id, control.Ping{Sent: control.StampAt(b.now), Epoch: 1, Lease: time.Second}.Append(nil))
				b.run(100 * ms)
			}
		},
		"its own camera": func(b *bench) func() {
			own := b.steered('e', 0)
			return func() { b.shown(100*ms, own) }
		},
	} {
		b := edgeBench()
		b.shell = noVideoPort{b}
		b.config.Edge.Spares = func() []session.Address { return []session.Address{"spare"} }
		step, began := begin(b), b.now
		for !b.dialled["spare"] && b.now.Sub(began) < time.Minute {
			step()
		}
		if took := b.now.Sub(began); took < sparesAfter || took > 2*sparesAfter {
			t.Errorf("for %s, a spare is tried after %v: %t", name, took, b.dialled["spare"])
		}
	}
}
