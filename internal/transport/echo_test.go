package transport

import (
	"testing"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// Whoever has left an address can still forge checks in its name, but cannot answer ours.
func TestAnAddressThatHasStoppedAnsweringGetsLittleMoreThanItSent(t *testing.T) {
	const checks = 1000
	for _, answers := range []bool{false, true} {
		s := connect(t, startRelay(t), newNAT(t, nil).config())
		s.relay.do(func(units.Instant) {
			e, sent, asked, large := s.relay.Endpoint, 0, 0, 0
			var p *peer
			for _, p = range e.peers {
			}
			real, now := p.path.Link, e.now
			defer func() { p.path.Link, e.now, p.heard, p.filledAt, p.path.checked = real, now, now, 0, 0 }()
			p.path.Link = &narrowLane{room: 1 << 30, largest: link.MaxDatagram, to: func(d []byte) {
				if sent += len(d); len(d) >= fullSize {
					large++
				}
			}}
			for range checks {
				e.now = e.now.Add(trialEvery)
				check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(p.local.Ufrag+":"+p.Remote.Ufrag),
					stun.RawAttribute{Type: attrPieces}, fullOf(link.MaxDatagram), stun.NewShortTermIntegrity(p.local.Password))
				asked += len(check.Raw)
				if e.answerCheck(p.path.Route, check, e.now); answers && p.path.drawn != 0 {
					e.takeAnswer(p.path.Route, stun.MustBuild(stun.NewTransactionIDSetter(p.path.check), stun.BindingSuccess, stun.NewShortTermIntegrity(p.Remote.Password)), now)
				}
			}
			if answers && large != checks || !answers && sent > amplification*asked {
				t.Errorf("it answers: %v; %d bytes of checks drew %d, with %d large answers", answers, asked, sent, large)
			}
		})
	}
}
