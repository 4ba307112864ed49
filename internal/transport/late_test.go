package transport

import (
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestRelaysWriteToEachOtherHoweverLateUnlessItIsVideo(t *testing.T) {
	relay := startRelay(t)
	open := func(request session.Request) pair {
		peer := start(t, Config{Signal: relay.signal})
		peer.dial(request)
		return pair{relay, peer, await(t, relay.opened), await(t, peer.opened)}
	}
	pull, direct := open(session.Request{Role: session.Pull}), open(session.Request{Role: session.Pull, Insist: true})
	sendLate := func(from *probe, ids ...session.ID) {
		from.do(func(units.Instant) {
			from.now = from.now.Add(-2 * session.StaleAfter)
			for _, id := range ids {
				from.Send(id, receiverReport(), nil)
			}
			from.outbox.Flush()
			from.tick()
		})
	}
	sendLate(relay, pull.atRelay.id, direct.atRelay.id, pull.atRelay.id)
	await(t, direct.viewer.received)
	eventually(t, "the pull's datagrams are dropped", func() bool { return relay.Stats().Dropped[Stale] == 2 })
	sendLate(direct.viewer, direct.atViewer.id)
	await(t, relay.received)
}

func TestWaitingForAnotherLoopsControlIsNoWork(t *testing.T) {
	const now = units.Instant(time.Hour)
	server := new(probe)
	e := offline(now, server)
	e.server, e.work.at, e.waited = server, now.Add(-workPeriod), workPeriod/2
	e.count.Busy.Store(int64(workPeriod * 8 / 10))
	e.count.Writing.Store(int64(workPeriod / 10))
	e.reportWork(now)
	if got := e.work.Work; math.Abs(got.Loop-0.3)+math.Abs(got.Cores-0.4) > 0.001 {
		t.Errorf("it reports %+v, want 0.3 of the loop and 0.4 of a core", got)
	}
}
