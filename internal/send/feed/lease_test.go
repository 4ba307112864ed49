package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const lease = 600 * ms

func (r *rig) ping(epoch control.Epoch, echo units.Instant, lease time.Duration) {
	r.tell(control.Ping{Sent: control.StampAt(r.now), Epoch: epoch, Echo: control.StampAt(echo), Lease: lease}.Append(nil))
}

// active returns a steered feed that has been sending for a while.
func active(t *testing.T, lease time.Duration) *rig {
	layer := media.Base
	r := newRig(t, link(8000*kbps), steered, fixed(&layer))
	r.ping(2, r.now, lease)
	if got := r.watch(3 * second); !got.steadyOn(media.Base) {
		t.Fatalf("reports did not keep the lease: saw %+v", got)
	}
	return r
}

func TestOnlyAnEpochWithAFreshEchoStartsASteeredFeed(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		epoch  control.Epoch
		echoed time.Duration // ago
		want   bool
	}{
		{"a fresh activation does", 1, 40 * ms, true},
		{"a standby's Ping does not", control.Standby, 40 * ms, false},
		{"nor an activation that waited longer than its lease", 1, lease, false},
		{"nor the echo of a Pong not yet sent", 1, -second, false},
	} {
		r := newRig(t, link(8000*kbps), steered)
		r.run(second)
		r.ping(tc.epoch, r.now.Add(-tc.echoed), lease)
		if r.run(second); (r.lastVideo != 0) != tc.want || len(r.pongs) == 0 {
			t.Errorf("%s: sent video = %v, and %d Pongs", tc.rule, r.lastVideo != 0, len(r.pongs))
		}
	}
}

func TestAViewerWhoFallsSilentKnowsWhenTheFeedStops(t *testing.T) {
	for _, tc := range []struct {
		rule        string
		asked, most time.Duration
		meanwhile   func(*rig)
	}{
		{"within the lease", lease, lease, func(*rig) {}},
		{"which has a limit", time.Hour, 10 * second, func(*rig) {}},
		{"and is fixed for its epoch", lease, lease, func(r *rig) { r.ping(2, start, 5*second) }},
		{"an older epoch renews nothing", lease, lease, func(r *rig) { r.ping(1, r.now, lease) }},
	} {
		r := active(t, tc.asked)
		r.mute = true
		silent := r.now
		r.run(300 * ms)
		tc.meanwhile(r)
		r.run(20 * second)
		if last := r.pongs[len(r.pongs)-1]; r.lastVideo.Sub(silent) > tc.most || last.Why != control.NoLease {
			t.Errorf("%s: sent for %v more, and its last word was %+v", tc.rule, r.lastVideo.Sub(silent), last)
		}
	}
}

func TestWhatWaitedThroughAPauseRenewsNothing(t *testing.T) {
	r := active(t, lease)
	paused := r.now
	r.stall(2 * second)
	r.ping(2, paused, lease)
	if r.run(second); r.lastVideo > paused {
		t.Fatalf("sent video %v after the pause began", r.lastVideo.Sub(paused))
	}
	r.ping(2, r.now, lease)
	if got := r.watch(second); !got.steadyOn(media.Base) || !r.frames[0].keyframe {
		t.Errorf("after a fresh echo, saw %+v", got)
	}
}

func TestOnceALapseIsAnnouncedOnlyALaterEchoEndsIt(t *testing.T) {
	r := active(t, lease)
	r.mute = true
	for len(r.pongs) == 0 || r.pongs[len(r.pongs)-1].Why != control.NoLease {
		r.run(ms)
	}
	lapsed := r.now.Add(-oneWay - 2*ms)
	r.mute = false
	r.ping(2, lapsed.Add(-10*ms), lease)
	if r.run(second); r.lastVideo > lapsed {
		t.Errorf("sent video %v after saying that it had stopped", r.lastVideo.Sub(lapsed))
	}
}

func TestAProofLetsTheNextFeedStartWhereTheViewerSays(t *testing.T) {
	t.Parallel()
	old := newRig(t, link(8000*kbps), steered)
	old.ping(1, old.now, lease)
	old.run(20 * second)
	for _, tc := range []struct {
		rule  string
		proof control.Proof
		want  media.Layer
	}{
		{"on the layer that was proved", control.Proof{Layer: top, Link: old.proof.Link}, top},
		{"but no higher than was delivered", control.Proof{Layer: middle, Link: old.proof.Link}, middle},
		{"and on the base with nothing proved", control.Proof{Layer: top}, media.Base},
	} {
		r := newRig(t, link(8000*kbps), steered)
		r.tell(control.AppendJSON(nil, control.KindProof, tc.proof))
		r.ping(2, r.now, lease)
		if got := r.watch(500 * ms); !got.steadyOn(tc.want) {
			t.Errorf("%s: saw %+v, want layer %d", tc.rule, got, tc.want)
		}
	}
}
