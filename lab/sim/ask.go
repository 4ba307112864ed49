package sim

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

// ask stands in for a relay's HTTP request to a peer. It is lost in any cut, and waits for a process that is paused.
// But it is small and rare, so it takes no room on the backbone, and its delay goes only by distance.
func (r *relay) ask(q cluster.Question) {
	m, asked, settled := r.sim, r.Now(), false
	process, peer := r.process, m.byAddress[q.Peer]
	settle := func(a relays.Answer) {
		r.whenAwake(func() {
			if !settled && r.process == process {
				settled, a.Question, a.RoundTrip = true, q, r.Now()-asked
				r.controlBeside(func(now units.Instant) { process.Answered(now, a) })
			}
		})
	}
	r.After(cluster.Patience, func() { settle(relays.Answer{}) })
	r.request(peer, func() {
		if m.scenario.CanDial(r.place, peer.place) {
			peer.whenAwake(func() {
				a := peer.answer(q, m.addresses[r.index])
				peer.request(r, func() { settle(a) })
			})
		}
	})
}

// request has f run on another relay, if TCP works between the two. The bus's island comes after theirs, and so may look at both.
func (r *relay) request(to *relay, f func()) {
	m, delay := r.sim, 10*time.Millisecond
	for _, leg := range m.scenario.Legs(r.place, to.place) {
		delay += leg.Spec.Delay
	}
	open := func(h *relay) bool {
		return !h.onlyUDP && !h.isCut(scenario.Cluster, scenario.Inbound) && !h.isCut(scenario.Cluster, scenario.Outbound)
	}
	r.Post(m.bus.Island, r.Now(), vtime.Func(func() {
		if open(r) && open(to) && r.side == to.side && !r.isSplitFrom(to.host) {
			m.bus.Post(to.Island, m.bus.Now()+max(delay, m.window), vtime.Func(f))
		}
	}))
}

func (r *relay) answer(q cluster.Question, asker session.Address) (a relays.Answer) {
	if r.process == nil || r.shut {
		a.Listener = cluster.Nobody
		return a
	}
	switch a.OK, a.Listener = true, cluster.SomeRelay; q.Topic {
	case cluster.AboutCameras:
		a.Statement = r.process.Statement(r.now())
		if q.JustStarted {
			a.Statement.Awaited = append(a.Statement.Awaited, r.process.Cluster().LastSeenOn(asker)...)
		}
	case cluster.AboutMembers:
		a.Records = r.process.Cluster().Records(r.now())
	case cluster.AboutDelays:
		a.Accounts = r.process.Accounts(r.now(), q.Camera)
	}
	return a
}
