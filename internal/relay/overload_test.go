package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestASaturatedLoopLowersLayersThenHandsViewersOn(t *testing.T) {
	const viewers = 100
	cost := [media.MaxLayers]float64{0.5, 0.65, 1}
	for _, tc := range []struct {
		rule               string
		needs              float64 // of the loop, with all on the top layer
		lasts              time.Duration
		room               int    // at their standby
		onTop, stay, later [2]int // least and most; later is those on top after a minute at ease
	}{
		{"a full loop that keeps up lowers nobody", 0.95, 20 * time.Second, 100, [2]int{100, 100}, [2]int{100, 100}, [2]int{100, 100}},
		{"nor does a moment's overload", 1.2, 3 * time.Second, 100, [2]int{100, 100}, [2]int{100, 100}, [2]int{100, 100}},
		{"one that lasts lowers layers, and sends nobody away", 1.2, 20 * time.Second, 100, [2]int{0, 50}, [2]int{100, 100}, [2]int{100, 100}},
		{"if the base is too much, some go to their standbys", 2.6, 25 * time.Second, 100, [2]int{0, 0}, [2]int{50, 76}, [2]int{50, 76}},
		{"if those have no room, as many are dropped, so that the rest have a picture", 2.6, 25 * time.Second, 0, [2]int{0, 0}, [2]int{50, 76}, [2]int{50, 76}},
	} {
		b := newBench(1000)
		for range viewers {
			id, _ := b.offer(insister)
			b.ping(id, 1, b.now)
			b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: next}))
		}
		c, o := b.cameras["cam"], &b.strain.overload
		work := func(d time.Duration, needs float64) (onTop int) {
			for range d / (100 * ms) {
				share := 0.0
				onTop = 0
				for _, w := range c.watchers {
					share, onTop = share+needs*cost[o.ceiling(w)]/viewers, onTop+int(o.ceiling(w)/deepest)
					b.ping(w.id, 1, b.now)
				}
				if b.run(100 * ms); share > 1 {
					b.Delayed(b.now.Add(-80*ms), b.now)
				}
				b.hear(next, tc.room)
				b.Worked(b.now, session.Work{Loop: min(share, 1)})
			}
			return onTop
		}
		work(5*time.Second, 0.5)
		onTop := work(tc.lasts, tc.needs)
		if stay := len(c.watchers); onTop < tc.onTop[0] || onTop > tc.onTop[1] || stay < tc.stay[0] || stay > tc.stay[1] {
			t.Errorf("%s: %d stay, %d of them on the top layer", tc.rule, stay, onTop)
		}
		if len(c.watchers) < viewers {
			work(3*time.Second, 1.6) // at ease, but far from idle
			if id, _ := b.offer(insister); id != 0 {
				t.Errorf("%s: it takes back those whom it has just sent away", tc.rule)
			}
		}
		if work(3*time.Second, 0.5); onTop < viewers && b.room() > 0 {
			t.Errorf("%s: it has room for newcomers while its viewers are lowered", tc.rule)
		}
		if later := work(time.Minute, 0.5); later < tc.later[0] || later > tc.later[1] || b.room() <= 0 {
			t.Errorf("%s: a minute after it, %d are on the top layer, and there is room for %d", tc.rule, later, b.room())
		}
	}
}

func TestALoopThatWaitsForItsCoreShedsUnlessItIsAllButIdle(t *testing.T) {
	for share, sheds := range map[float64]bool{0.7: true, 0.1: false} {
		b := newBench(1000)
		for range 100 {
			b.run(100 * ms)
			b.Delayed(b.now.Add(-80*ms), b.now)
			b.Worked(b.now, session.Work{Loop: share})
		}
		if b.lowered() > 0 != sheds {
			t.Errorf("at work for %v of the time, it has taken %v layers", share, b.lowered())
		}
	}
}

func TestALoopThatHasItsCoreBackAdmitsAtOnce(t *testing.T) {
	b := newBench(1000)
	for range 150 {
		b.run(100 * ms)
		b.Delayed(b.now.Add(-80*ms), b.now)
		b.Worked(b.now, session.Work{Loop: 0.9})
	}
	idle := func(d time.Duration) {
		for range d / (100 * ms) {
			b.run(100 * ms)
			b.Worked(b.now, session.Work{Loop: 0.03})
		}
	}
	if id, _ := b.offer(insister); id != 0 || b.lowered() != deepest {
		t.Fatalf("it admits while swamped, with %v layers taken", b.lowered())
	}
	idle(2500 * ms)
	if id, _ := b.offer(insister); id == 0 || b.spare(full) < 1000 {
		t.Errorf("it has room for %d viewers, though it is idle", b.spare(full))
	}
	if idle(10 * time.Second); b.lowered() > 0 {
		t.Errorf("it still takes %v layers", b.lowered())
	}
}

func TestALoopThatIsIdleButStillStallsTakesNobodyBack(t *testing.T) {
	b := newBench(1000)
	work := func(periods int, stalled time.Duration, share float64) {
		for range periods {
			b.run(100 * ms)
			b.Delayed(b.now.Add(-stalled), b.now)
			b.Worked(b.now, session.Work{Loop: share})
		}
	}
	work(150, 80*ms, 0.9)
	work(60, 30*ms, 0.2)
	if id, _ := b.offer(insister); id != 0 {
		t.Error("it admits, though it waits for its core three tenths of the time")
	}
}

// Most of its viewers are dark for as long as it is swamped.
func TestASwampedLoopSoonDropsViewers(t *testing.T) {
	if took := timeToDropAViewer(t); took > 5*time.Second {
		t.Errorf("it kept all for %v", took)
	}
}

// All its viewers are dark meanwhile. Had it died, they would have a picture by then.
func TestASwampedLoopDropsViewersWithinAFailoversTime(t *testing.T) {
	if testkit.KnownBug(t, `it kept all for [345]`) {
		return
	}
	if took := timeToDropAViewer(t); took > 3*time.Second {
		t.Errorf("it kept all for %v", took)
	}
}

func timeToDropAViewer(t *testing.T) time.Duration {
	b := newBench(1000)
	for range 20 {
		id, _ := b.offer(insister)
		b.ping(id, 1, b.now)
	}
	c, began := b.cameras["cam"], b.now
	for len(c.watchers) == 20 {
		for _, w := range c.watchers {
			b.ping(w.id, 1, b.now)
		}
		b.run(100 * ms)
		b.Delayed(b.now.Add(-80*ms), b.now)
		if b.Worked(b.now, session.Work{Loop: 1}); b.now.Sub(began) > 20*time.Second {
			t.Fatal("it drops nobody")
		}
	}
	return b.now.Sub(began)
}
