package client

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAScreenChangesItsViewerOnlyAtALaterKeyframe(t *testing.T) {
	var s screen
	edge, cluster := &claim{&s, false}, &claim{&s, true}
	s.inviteCluster()
	for _, step := range []struct {
		rule      string
		ms        time.Duration
		by        *claim
		keyframe  bool
		run       uint32
		timestamp media.Timestamp
		want      bool
	}{
		{"the cluster begins", 0, cluster, true, 1, 9000, true},
		{"the edge's keyframe has been shown already", 10, edge, true, 1, 9000, false},
		{"but it has ended the cluster's turn", 33, cluster, false, 1, 12000, false},
		{"a later frame must be a keyframe", 43, edge, false, 1, 12000, false},
		{"another publisher's clock proves nothing", 76, edge, true, 2, 15000, false},
		{"a fresh frame after 400 ms is later by any clock", 401, edge, true, 2, 3000, true},
		{"and the rest follow", 434, edge, false, 2, 6000, true},
	} {
		clock := func() units.Instant { return units.Instant(0).Add(time.Hour + step.ms*time.Millisecond) }
		frame := media.Frame{Keyframe: step.keyframe, Timestamp: step.timestamp, Origin: media.Origin{Run: step.run}}
		if got := step.by.offer(clock, frame, func() bool { return true }); got != step.want {
			t.Errorf("%s: shown = %v", step.rule, got)
		}
	}
	if !s.edgeHasReturned() || s.edgeHasReturned() {
		t.Error("the edge's return is not reported exactly once")
	}
}

func TestDelayedFramesThatAFailedEdgeLeftBehindDoNotShutTheClusterOut(t *testing.T) {
	var s screen
	edge, cluster := &claim{&s, false}, &claim{&s, true}
	shows := func(by *claim, timestamp media.Timestamp) bool {
		frame := media.Frame{Keyframe: true, Timestamp: timestamp}
		return by.offer(func() units.Instant { return 1 }, frame, func() bool { return true })
	}
	s.setEdgeAside(true)
	s.inviteCluster()
	if !shows(edge, 3000) || s.edgeHasReturned() {
		t.Error("a frame that was still held is not shown, or is taken for the edge's return")
	}
	if !shows(cluster, 6000) {
		t.Error("the cluster is shut out")
	}
	s.setEdgeAside(false)
	if !shows(edge, 9000) || !s.edgeHasReturned() || shows(cluster, 12000) {
		t.Error("the edge's return does not end the cluster's turn")
	}
}

func TestAFallbackThatWouldShowTheEdgeTheClustersTokenIsRefused(t *testing.T) {
	const edge, cluster = "https://edge.invalid", "https://cluster.invalid"
	for want, fallback := range map[string]Fallback{
		"made with --at":      {[]string{cluster}, "aboard"},
		"a relay of the edge": {[]string{cluster, edge + "/"}, "ashore"},
		"no relay":            {nil, "ashore"},
	} {
		if err := fallback.check([]string{edge}, "aboard"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", fallback, err, want)
		}
	}
}
