package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// guarantee opens the far end of a neighbour's session, and returns a function
// that asks it to vouch and reports whether it did.
func (b *bench) guarantee() (control.Bond, func(time.Duration) bool) {
	id, _ := b.offer(session.Request{Role: session.Pull, Camera: noCamera, Insist: true})
	vouch := func(term time.Duration) bool {
		b.Receive(b.now, b.now, id, control.Ping{Sent: 1, Lease: term}.Append(nil))
		return b.pongs[id].Epoch != control.Standby
	}
	vouch(0)
	return b.pongs[id].Bond, vouch
}

func TestWhenAViewerFromAnotherRelayIsStarted(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		ours          bool // the Bond that it names
		vouched, wait time.Duration
		want          time.Duration
	}{
		{"when that relay's lease is over", false, 0, control.Credit, control.Credit},
		{"at once, if all that is left is credit that nobody vouches for", true, 0, control.Credit, 0},
		{"not while this relay's own word holds", true, 200 * ms, control.Credit, 200*ms + drift},
		{"nor while more than the credit is left", true, 0, control.Credit + 150*ms, 150 * ms},
		{"and never later than the lease", true, 800 * ms, control.Credit, control.Credit},
	} {
		b := newBench(10)
		bond, vouch := b.guarantee()
		if vouch(tc.vouched); !tc.ours {
			bond++
		}
		id, _ := b.standBy(next)
		began := b.now
		b.Receive(b.now, b.now, id, control.Ping{Epoch: 2, Echo: control.StampAt(b.now), Lease: time.Second, Wait: tc.wait, Bond: bond}.Append(nil))
		for b.feeds == 0 && b.now.Sub(began) < time.Second {
			b.run(ms)
		}
		if got := b.now.Sub(began); got != tc.want {
			t.Errorf("%s: after %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestABondThatIsCalledInIsNotVouchedForUntilTheLeaseIsOver(t *testing.T) {
	b := newBench(10)
	bond, vouch := b.guarantee()
	id, _ := b.standBy(next)
	b.Receive(b.now, b.now, id, control.Ping{Epoch: 2, Wait: control.Credit, Bond: bond}.Append(nil))
	if b.run(control.Credit); vouch(100 * ms) {
		t.Error("a relay waking from a pause could send beside this one")
	}
	if b.run(2 * drift); !vouch(100 * ms) {
		t.Error("its other viewers are left with short leases")
	}
}

func TestARelayThatDrainsHonoursOldPledgesAndWantsNoNew(t *testing.T) {
	b := newBench(10)
	_, vouch := b.guarantee()
	if b.Drain(b.now); !vouch(100*ms) || b.pongs[b.lastID].Why != control.NoLease {
		t.Errorf("it answered %+v", b.pongs[b.lastID])
	}
}

func TestARelayPledgesOnlyAStandbyThatAnswersIt(t *testing.T) {
	b := newBench(10)
	id, _ := b.offer(newcomer)
	b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: next}))
	pledged := func(waited time.Duration) control.Bond {
		ping := control.Ping{Sent: 1, Epoch: 1, Echo: control.StampAt(b.now), Lease: 700 * ms, Pledge: 400 * ms}
		b.Receive(b.now, b.now.Add(-waited), id, ping.Append(nil))
		return b.pongs[id].Bond
	}
	if b.run(100 * ms); pledged(0) != bond {
		t.Error("no pledge, though the standby answers")
	}
	if pledged(100*ms) != 0 {
		t.Error("a relay that reads reports late gave up its credit")
	}
	b.neighboursSay = control.NoLease
	if b.run(300 * ms); pledged(0) != 0 {
		t.Error("a pledge on a standby that will not vouch")
	}
	b.neighboursSay = control.Best
	for range 3 {
		pledged(0)
		b.run(time.Second)
	}
	b.mute[next] = true
	if b.run(400 * ms); pledged(0) != 0 {
		t.Error("a pledge on a standby that has fallen silent")
	}
}

func TestWhenARelayTakesItselfForCutOff(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		mute  []session.Address
		pause time.Duration
		want  bool
	}{
		{"not while one other answers", []session.Address{next}, 0, false},
		{"when none does", []session.Address{next, third}, 0, true},
		{"not for a silence of its own", nil, 800 * ms, false},
	} {
		b := newBench(10)
		id, _ := b.standBy(next)
		b.run(100 * ms)
		for _, relay := range tc.mute {
			b.mute[relay] = true
		}
		if b.now = b.now.Add(tc.pause); tc.pause == 0 {
			b.run(cutAfter + sentinelEvery)
		}
		b.Advance(b.now)
		_, refusal := b.offer(newcomer)
		if said := b.ping(id, control.Standby, 0).CutOff; said != tc.want || (refusal.Reason == session.Busy) != tc.want {
			t.Errorf("%s: said %v, and to a newcomer %+v", tc.rule, said, refusal)
		}
	}
}

func TestACutThatHealsByFitsIsStillOneThatCameBeforeTheBusFailed(t *testing.T) {
	b := newBench(10)
	cut := func(mute bool, d time.Duration) {
		t.Helper()
		b.mute[next], b.mute[third] = mute, mute
		if b.run(d); b.reach.cutOff != mute {
			t.Fatalf("cut off: %v, want %v", b.reach.cutOff, mute)
		}
	}
	cut(false, 100*ms)
	cut(true, 8*time.Second)
	cut(false, 500*ms)
	if cut(true, 500*ms); b.reach.unadvertised {
		t.Error("the relapse would send away the cameras that had stayed")
	}
	cut(false, 5*time.Second)
	if cut(true, 500*ms); !b.reach.unadvertised {
		t.Error("a new cut, with the Bus still silent, would strand newcomers")
	}
}
