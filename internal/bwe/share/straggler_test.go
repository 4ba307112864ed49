package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAViewerWhoTakesASwampedCrowdForADownloadGivesUpItsLayer(t *testing.T) {
	swamped := func(since time.Duration) *lone {
		l := newLone()
		l.elastic, l.swamped = true, true
		for ago := 5 * time.Second; ago > 0; ago -= 30 * time.Millisecond { // the buffer fills at once, and stays full
			l.delays.add(&path.Sample{Sent: path.Sent{At: l.now.Add(-ago)}, Queue: min(max(since-ago, 0), 70*time.Millisecond)})
		}
		return l
	}
	const since = 2 * time.Second
	for _, tc := range []struct {
		rule   string
		since  time.Duration
		change func(viewer, member *lone)
		want   media.Layer
	}{
		{"its buffer filled when the crowd's did", since, func(_, _ *lone) {}, media.Base},
		{"a second earlier is another link", since + time.Second, func(_, _ *lone) {}, middle},
		{"with little loss it may be a download", since, func(v, _ *lone) { v.swamped = false }, middle},
		{"one who sees no download gives way by itself", since, func(v, _ *lone) { v.elastic = false }, middle},
		{"its link has proved to be its own", since, func(v, _ *lone) { v.sharing.limit = mbps }, middle},
		{"the crowd loses little", since, func(_, m *lone) { m.swamped = false }, middle},
		{"the other has yet to read as its group does", since, func(_, m *lone) { m.verified = false }, middle},
	} {
		viewer, member := swamped(tc.since), swamped(since)
		NewRateGroup(octave(mbps), "here", port{world: member.world}).Join(member.now, &member.Member)
		member.agree(true, true)
		tc.change(viewer, member)
		Correlate(viewer.now, [][]*Member{{&viewer.Member, &member.Member}})
		if viewer.fair != tc.want || viewer.sharing.known() != (tc.want == media.Base) {
			t.Errorf("%s: it is to have layer %d, and its score is %d", tc.rule, viewer.fair, viewer.sharing.score)
		}
	}
}
