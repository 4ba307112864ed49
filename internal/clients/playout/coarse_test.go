package playout

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAClockThatABrowserRoundsIsNotTakenForOneThatStoodStill(t *testing.T) {
	const oneWay, pause = ms, 400 * ms
	camera := func(at units.Instant) media.Timestamp { return media.Timestamp(0).Add(at.Sub(start)) }
	for _, tick := range []time.Duration{time.Second / 60, 20 * ms, 100 * ms} {
		r, dice := watch(&Gate{}), rand.New(rand.NewPCG(1, 1))
		var lost time.Duration // by the viewer's clock
		read := func(at units.Instant) units.Instant { return start.Add(at.Add(-lost).Sub(start).Truncate(tick)) }
		for i := range 400 {
			if i == 399 {
				lost = pause
			}
			asked := start.Add(time.Duration(i)*500*ms + time.Duration(dice.Int64N(int64(tick))))
			there, arrived := asked.Add(oneWay), read(asked.Add(2*oneWay))
			r.Advance(arrived.Add(-tick))
			pong := control.Pong{Sent: control.StampAt(there), Echo: control.StampAt(read(asked)), Clock: camera(there), HasClock: true}
			r.Receive(arrived, arrived, pong.Append(nil))
			r.Advance(arrived)
			if over := r.Gate.time.Latest(arrived).Sub(camera(arrived.Add(lost))); over < 0 || lost == 0 && over > tick+2*oneWay {
				t.Fatalf("with a tick of %v, after Pong %d the bound is %v over the truth", tick, i, over)
			}
		}
	}
}
