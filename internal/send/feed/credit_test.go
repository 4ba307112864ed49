package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/send/feed"
)

func TestAPledgedFeedUsesItsCreditOnlyWhileItIsVouchedFor(t *testing.T) {
	const lease, pledge = 900 * ms, 400 * ms
	for _, tc := range []struct {
		rule        string
		since       time.Duration // from the pledge to the viewer's silence
		vouches     bool
		least, most time.Duration // that the feed then goes on for, knocks included
	}{
		{"without a word it stops early", 0, false, 0, lease - control.Credit},
		{"with one it has the whole lease", 0, true, lease - control.Credit + 100*ms, lease},
		{"and so it has once the pledge is over", pledge + 200*ms, false, lease - control.Credit + 100*ms, lease},
	} {
		r := active(t, lease)
		surety := &feed.Surety{Bond: 77}
		surety.Ask = func(now units.Instant) {
			if tc.vouches {
				surety.Until = now.Add(200 * ms)
			}
		}
		r.Pledge(surety)
		r.tell(control.Ping{Sent: control.StampAt(r.now), Epoch: 2, Lease: lease, Pledge: pledge}.Append(nil))
		r.run(tc.since)
		r.mute = true
		silent, sent, last := r.now, r.Counts.Packets, r.now
		for range 2000 {
			if r.run(ms); r.Counts.Packets != sent {
				sent, last = r.Counts.Packets, r.now
			}
		}
		if got := last.Sub(silent); got < tc.least || got > tc.most {
			t.Errorf("%s: it sent for %v more", tc.rule, got)
		}
	}
}

func TestAnAddressThatNeverProvesItselfHoldsTheFeedOnlyOnce(t *testing.T) {
	r := active(t, lease)
	held := 0
	for range 50 {
		r.Moving(r.now)
		if r.run(100 * ms); r.now.Sub(r.lastVideo) > 90*ms {
			held++
		}
	}
	if held == 0 || held > 5 {
		t.Errorf("the feed stood still for %d tenths of a second, in five seconds", held)
	}
}
