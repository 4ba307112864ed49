package relay

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestARushDoesNotBringInMoreViewersThanOneCoreCarries(t *testing.T) {
	const carries = 540 // the most that docs/performance.md has measured
	b := newBench(1200)
	b.config.Cores = 1
	for range 40 {
		b.now = b.now.Add(100 * ms)
		b.hear(next, 0)
		b.hear(third, 0)
		// A newcomer is on the base layer, and costs a tenth of what it will.
		busy := float64(b.Load().Viewers) / carries / 10
		b.Worked(b.now, session.Work{Loop: busy, Cores: busy})
		for range 30 {
			b.offer(newcomer)
		}
	}
	if n := b.Load().Viewers; n > carries {
		t.Errorf("one core took %d viewers", n)
	}
}

func TestFeedsAreToldWhenTheRelayHasNoTimeForARamp(t *testing.T) {
	for _, tc := range []struct {
		rule                string
		usual, last         session.Work
		strained, saturated bool
	}{
		{"at ease", session.Work{Loop: 0.3, Cores: 0.7}, session.Work{Loop: 0.3, Cores: 0.7}, false, false},
		{"half its loop is taken", session.Work{Loop: 0.5, Cores: 1}, session.Work{Loop: 0.5, Cores: 1}, true, false},
		{"half its cores are", session.Work{Loop: 0.3, Cores: 2}, session.Work{Loop: 0.3, Cores: 2}, true, false},
		{"a ramp has just taken the rest", session.Work{Loop: 0.5, Cores: 1}, session.Work{Loop: 0.9, Cores: 2}, true, true},
	} {
		b := newBench(1200)
		b.config.Cores = 4
		for _, work := range append(slices.Repeat([]session.Work{tc.usual}, 50), tc.last) {
			b.now = b.now.Add(100 * ms)
			b.Worked(b.now, work)
		}
		if strained, saturated := b.strain.trains.Strained(); strained != tc.strained || saturated != tc.saturated {
			t.Errorf("%s: strained = %v, saturated = %v", tc.rule, strained, saturated)
		}
	}
}

// steady has a relay with one core send its viewers the base layer for a time, at a load.
func (b *bench) steady(d time.Duration, load float64) {
	b.config.Cores = 1
	for range d / (100 * ms) {
		b.now = b.now.Add(100 * ms)
		b.counts.Feeds.Video += units.Bytes(b.seated) * (300 * units.Kbps).In(100*ms)
		b.Worked(b.now, session.Work{Loop: load, Cores: load})
	}
}

func TestAViewerThatHasSettledCountsAtWhatItCosts(t *testing.T) {
	b := newBench(1000)
	for range 400 {
		b.offer(insister)
		b.ping(b.lastID, 1, b.now)
	}
	if b.steady(5*time.Second, 0.5); b.spare(roomy) > 0 {
		t.Errorf("while 400 may yet climb, there is room for %d", b.spare(roomy))
	}
	if b.steady(10*time.Second, 0.5); b.spare(roomy) < 200 {
		t.Errorf("though half its core is idle, there is room for only %d", b.spare(roomy))
	}
}

func TestAStandbyIsRefusedForCPUOnlyWhileViewersAreSentAway(t *testing.T) {
	standby := insister
	standby.Purpose = session.Standby
	b := newBench(1000)
	b.steady(5*time.Second, 0.95)
	if viewer, why := b.offer(insister); viewer != 0 || why.RetryAfter < time.Second {
		t.Errorf("a full relay takes a viewer, or does not say when to come back: %+v", why)
	}
	if id, why := b.offer(standby); id == 0 {
		t.Errorf("it refuses a standby: %+v", why)
	}
	for range 40 {
		b.workForATick(2)
	}
	if id, _ := b.offer(standby); id != 0 {
		t.Error("it takes a standby while it is swamped")
	}
}

func TestARelayIsBusyAtOnceAndCalmOnlyAfterAWhile(t *testing.T) {
	b := newBench(1000)
	for _, step := range []struct {
		rule  string
		lasts time.Duration
		load  float64
		busy  bool
	}{
		{"a quarter of its time is not busy", time.Minute, 0.25, false},
		{"half is", time.Second, 0.5, true},
		{"a load that wavers changes nothing", time.Minute, 0.28, true},
		{"nor does a lull", 5 * time.Second, 0.1, true},
		{"a calm does", 10 * time.Second, 0.1, false},
	} {
		if b.steady(step.lasts, step.load); b.camera(b.now, "cam").spreadMs() > 0 != step.busy {
			t.Errorf("%s: busy is %v", step.rule, !step.busy)
		}
	}
}

func TestCPUIsKeptForTheBusiestOtherZone(t *testing.T) {
	for _, tc := range []struct {
		rule        string
		other       Load
		least, most int
	}{
		{"an idle zone needs none", Load{Zone: "eu/b", CPULimit: 0.8}, 200, 220},
		{"it keeps its half of a busy one's", Load{Zone: "eu/b", CPUUsed: 0.4, CPULimit: 0.8}, 60, 80},
		{"which may be all that it has left", Load{Zone: "eu/b", CPUUsed: 0.7, CPULimit: 0.8}, 0, 0},
		{"none is kept for another region", Load{Zone: "us/a", CPUUsed: 0.7, CPULimit: 0.8}, 200, 220},
		{"nor for its own zone", Load{Zone: "eu/a", CPUUsed: 0.7, CPULimit: 0.8}, 200, 220},
	} {
		b := newBench(1000)
		b.config.Zone = "eu/a"
		b.steady(10*time.Second, 0.5)
		for address, load := range map[session.Address]Load{next: tc.other, third: {Zone: "eu/c", CPULimit: 0.8}} {
			load.Address, load.Ready, load.Capacity = address, true, 1000
			b.Heard(b.now, cluster.Subject, testkit.Must(json.Marshal(load)))
		}
		if b.keepCPU(b.now); b.room() < tc.least || b.room() > tc.most {
			t.Errorf("%s: there is room for %d", tc.rule, b.room())
		}
		for range 100 {
			if id, why := b.offer(newcomer); id == 0 {
				t.Fatalf("%s: it refuses a viewer that no other has room for: %+v", tc.rule, why)
			}
		}
		if b.room() > 0 != (tc.least > 0) {
			t.Errorf("%s: with newcomers who cost nothing yet, there is room for %d", tc.rule, b.room())
		}
	}
}
