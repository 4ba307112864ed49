package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// contest is an edge's camera, 'e', with a viewer, and a later one of the cluster's, 'c'.
type contest struct {
	*bench
	own, theirs *rival
	step        func()
	viewer      session.ID
}

func newContest() *contest {
	b := edgeBench()
	c := &contest{bench: b, own: b.steered('e', 0)}
	b.shown(time.Minute, c.own)
	c.viewer, _ = b.offer(insister)
	b.NamesakeUpstream(b.now, "cam")
	b.shown(200*ms, c.own)
	pulls, began := b.cameras["cam"].upstreams, b.now
	pull := pulls[slices.IndexFunc(pulls, func(u *upstream) bool { return u.outside })]
	b.Opened(b.now, pull.id, b.parties[c.own.id].(*source).ingest.Terms)
	c.theirs = &rival{sender: sender{id: pull.id, timeline: 7}, mark: 'c'}
	c.step = func() {
		b.ping(c.viewer, 1, b.now)
		b.supplyAll(pull.relay, b.supplyOf(began))
	}
	return c
}

// pass returns what is shown in each tenth of a second, while the cluster's frames cross or do not.
func (c *contest) pass(d time.Duration, crossing bool) (shown string) {
	for range d / (100 * ms) {
		if c.step(); crossing {
			shown += c.shown(100*ms, c.own, c.theirs)
		} else {
			shown += c.shown(100*ms, c.own)
		}
	}
	return shown
}

func TestAnEdgeShowsItsOwnCameraOnlyWhileTheClustersCannotCross(t *testing.T) {
	c := newContest()
	c.pass(time.Second, true)
	for _, step := range []struct {
		rule     string
		d        time.Duration
		crossing bool
		want     string
	}{
		{"the later is shown", 10 * time.Second, true, "c"},
		{"a failover's gap is a freeze", 3 * time.Second, false, ""},
		{"after which it goes on", time.Second, true, "c"},
		{"in a longer one the edge's steps in", 6 * time.Second, false, "e"},
		{"a few frames do not bring the other back", 2 * time.Second, true, "e"},
		{"and are forgotten", time.Second, false, "e"},
		{"when more come", 2 * time.Second, true, "e"},
		{"but steady ones do", 2 * time.Second, true, "ec"},
		{"for good", 10 * time.Second, true, "c"},
	} {
		if got := string(slices.Compact([]byte(c.pass(step.d, step.crossing)))); got != step.want {
			t.Errorf("%s: %q were shown, not %q", step.rule, got, step.want)
		}
	}
}

func TestASilentViewerDoesNotGiveAnEdgesCameraTheName(t *testing.T) {
	c := newContest()
	c.pass(3*time.Second, true)
	c.viewer = 0
	c.pass(2*time.Second, true)
	c.theirs.encoding = time.Second // as if none came, while its Ladder does
	if shown := c.pass(8*time.Second, true); strings.Contains(shown, "e") {
		t.Errorf("%q were shown", shown)
	}
}

func TestAnEdgeKeepsItsOwnCameraBesideOneThatCrossesOnlyNowAndThen(t *testing.T) {
	if testkit.KnownBug(t, `a picture in [5-9] tenths`) {
		return
	}
	c, shown := newContest(), ""
	c.pass(time.Second, true)
	for range 8 {
		shown += c.pass(2*time.Second, false) + c.pass(100*ms, true)
	}
	if len(shown) < 50 {
		t.Errorf("there is a picture in %d tenths of a second, of 168", len(shown))
	}
}

func TestAnEdgesStandbyRelayShowsItsOwnCameraWhileTheClustersCannotCross(t *testing.T) {
	if testkit.KnownBug(t, `still waits for the cluster's`) {
		return
	}
	b := edgeBench()
	standby, began := b.steered('e', 0), b.now
	viewer, _ := b.offer(insister)
	for range 100 {
		supply := b.supplyOf(began)
		supply.Publishers.Holder.Rank = 5
		b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1})
		b.Receive(b.now, b.now, standby.id, control.Ping{Sent: control.StampAt(b.now)}.Append(nil))
		b.ping(viewer, 1, b.now)
		b.NamesakeUpstream(b.now, "cam")
		b.supplyAll("shore", supply)
		b.run(100 * ms)
	}
	if !b.cameras["cam"].inEdge(b.now) {
		t.Error("its peer has had the edge's video for 10 s, and it still waits for the cluster's")
	}
}
