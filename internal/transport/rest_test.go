package transport

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestTheFirstLoopAnswersForAllWhileNoneHasVideo(t *testing.T) {
	t.Parallel()
	relay := startLoops(t)
	relay.count.Open.Add(manyStandbys)
	standbys := []pair{connect(t, relay.next(1), Config{}), connect(t, relay.next(2), Config{})}
	allLent := func() bool {
		for _, loop := range relay.Loops() {
			loop.barrier()
		}
		return relay.crew.lent.Load() == loops-1
	}
	eventually(t, "the idle loops lend their turns", allLent)
	for _, s := range standbys {
		s.viewer.send(s.atViewer.id, receiverReport())
		if got := await(t, relay.received); got.id != s.atRelay.id {
			t.Errorf("a report went to session %d, want %d", got.id, s.atRelay.id)
		}
	}

	busy, sequence := relay.Loops()[2], uint16(0)
	eventually(t, "video has them all take their own", func() bool {
		sequence++
		standbys[1].carries(t, sequence)
		return relay.crew.lent.Load() == 0
	})
	eventually(t, "they lend them again", allLent)
	connect(t, relay.next(1), Config{}).carries(t, 1)

	eventually(t, "and after a handshake", allLent)
	ran := make(chan bool, 1)
	busy.Hand(func(units.Instant) { ran <- true })
	await(t, ran)
	relay.stop()
	for _, s := range standbys {
		await(t, s.viewer.closed) // a loop that has lent its turns still says goodbye
	}
}
