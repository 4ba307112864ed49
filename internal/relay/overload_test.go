package relay

import (
	"slices"
	"testing"
	"time"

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
		onTop, stay, later [2]int // least and most; later is those on top after 10 s at ease
	}{
		{"a full loop that keeps up lowers nobody", 0.95, 20 * time.Second, 100, [2]int{100, 100}, [2]int{100, 100}, [2]int{100, 100}},
		{"nor does a moment's overload", 1.2, 300 * ms, 100, [2]int{100, 100}, [2]int{100, 100}, [2]int{100, 100}},
		{"one that would cost frames lowers layers within a second", 1.2, time.Second, 100, [2]int{0, 50}, [2]int{100, 100}, [2]int{100, 100}},
		{"one that lasts lowers layers, and sends nobody away", 1.2, 20 * time.Second, 100, [2]int{0, 50}, [2]int{100, 100}, [2]int{100, 100}},
		{"if the base is too much, some go to their standbys", 2.6, 25 * time.Second, 100, [2]int{0, 0}, [2]int{50, 76}, [2]int{50, 76}},
		{"if those have no room, as many are suspended, so that the rest have a picture", 2.6, 25 * time.Second, 0, [2]int{0, 0}, [2]int{50, 76}, [2]int{100, 100}},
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
					if !w.suspended {
						share, onTop = share+needs*cost[o.ceiling(w)]/viewers, onTop+int(o.ceiling(w)/deepest)
					}
					b.ping(w.id, 1, b.now)
				}
				if b.run(100 * ms); share > 1 {
					b.Delayed(b.now.Add(-80*ms), b.now)
				}
				b.hear(next, tc.room)
				b.Worked(b.now, session.Work{Loop: min(share, 1)})
				if lowered := func(w *watcher) bool { return o.ceiling(w) < deepest }; b.room() > 0 && slices.ContainsFunc(c.watchers, lowered) {
					t.Fatalf("%s: it has room for newcomers while its viewers are lowered", tc.rule)
				}
			}
			return onTop
		}
		work(5*time.Second, 0.5)
		onTop := work(tc.lasts, tc.needs)
		if stay := len(c.watchers) - b.suspended(); onTop < tc.onTop[0] || onTop > tc.onTop[1] || stay < tc.stay[0] || stay > tc.stay[1] {
			t.Errorf("%s: %d stay, %d of them on the top layer", tc.rule, stay, onTop)
		}
		if len(c.watchers)-b.suspended() < viewers {
			work(3*time.Second, 1.6) // at ease, but far from idle
			if id, _ := b.offer(insister); id != 0 {
				t.Errorf("%s: it takes back those whom it has just sent away", tc.rule)
			}
		}
		if later := work(10*time.Second, 0.5); later < tc.later[0] || later > tc.later[1] {
			t.Errorf("%s: 10 s after it, %d are on the top layer", tc.rule, later)
		}
		if work(53*time.Second, 0.5); b.room() <= 0 {
			t.Errorf("%s: a minute after it, there is no room", tc.rule)
		}
	}
}

// laden is a loop whose work follows its viewers' layers as a real one's does: a fall shows once a keyframe
// has come, and a climb once it has been probed for. What it cannot do in time waits.
type laden struct {
	*bench
	saves   float64 // the share of its work that the base layer would
	hidden  float64 // the share of its time that the host takes without its measuring that
	depths  []float64
	backlog time.Duration
	worst   time.Duration
	swings  int // from giving layers back to taking them
	rising  bool
}

// work has the loop need a share of its time while nobody is lowered.
func (l *laden) work(d time.Duration, needs float64) {
	const fall, climb = 2, 15 // periods
	for range d / (100 * ms) {
		depth := l.lowered()
		if n := len(l.depths); n > 0 && depth != l.depths[n-1] {
			if depth > l.depths[n-1] && l.rising {
				l.swings++
			}
			l.rising = depth < l.depths[n-1]
		}
		l.depths = append(l.depths, depth)
		n := len(l.depths)
		share := needs * (1 - slices.Max(l.depths[max(n-climb, 0):max(n-fall, 1)])*l.saves/deepest)
		l.counts.Feeds.Video += viewerRate.Times(4 * l.saves * l.saves).In(100 * ms) // a quarter of the top layer saves a quarter
		l.backlog = max(l.backlog+time.Duration((share+l.hidden-1)*float64(100*ms)), 0)
		if l.run(100 * ms); l.backlog > 0 {
			l.worst, share = max(l.worst, l.backlog), 1-l.hidden
			for i := range 5 {
				until := l.now.Add(-time.Duration(4-i) * 20 * ms)
				l.Delayed(until.Add(-l.backlog), until)
			}
		}
		l.Worked(l.now, session.Work{Loop: share})
	}
}

func TestLayersGoBeforeFramesWithoutSwingingAndAreSoonBack(t *testing.T) {
	for _, tc := range []struct {
		needs, saves, hidden float64
		swings               int // in the first minute; the second may have one
	}{{1.05, 0.5, 0, 0}, {1.2, 0.5, 0, 0}, {1.4, 0.5, 0, 0}, {1.05, 0.25, 0, 0}, {1, 0.5, 0.3, 3}} {
		l := &laden{bench: newBench(1000), saves: tc.saves, hidden: tc.hidden}
		l.work(30*time.Second, 0.6)
		if l.work(time.Minute, tc.needs); l.worst > 300*ms || l.swings > tc.swings || l.backlog > 0 {
			t.Errorf("%+v: it was %v behind, is %v behind, and swung %d times", tc, l.worst, l.backlog, l.swings)
		}
		l.swings = 0
		if l.work(time.Minute, tc.needs); l.swings > 1 || l.lowered() == deepest {
			t.Errorf("%+v: it swung %d times more, and takes %v layers", tc, l.swings, l.lowered())
		}
		l.hidden = 0
		if l.work(8500*ms, 0.55-tc.hidden/2); l.lowered() > 0 { // which leaves time for the last to climb
			t.Errorf("%+v: with room again, it still takes %v layers", tc, l.lowered())
		}
	}
}

func TestAFullLoopThatIsALittleLateLowersNobody(t *testing.T) {
	b := newBench(1000)
	for period := range 100 {
		late := 60 * ms
		if period%10 == 9 {
			late = 100 * ms // as when it collects its garbage
		}
		b.run(100 * ms)
		b.Delayed(b.now.Add(-late), b.now)
		if b.Worked(b.now, session.Work{Loop: 1}); b.lowered() > 0 {
			t.Fatalf("it lowers layers in period %d", period)
		}
	}
}

func TestALoopThatKeepsUpWithLittleToSpareGivesTheLastLayersBack(t *testing.T) {
	l := &laden{bench: newBench(1000), saves: 0.25}
	l.work(30*time.Second, 0.84)
	l.strain.overload.depth = 1
	if l.work(5*time.Second, 0.84); l.lowered() > 0 {
		t.Errorf("it still takes %v layers", l.lowered())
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
	for len(c.watchers)-b.suspended() == 20 {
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
