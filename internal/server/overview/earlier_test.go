package overview

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/history"
)

func TestALowLayerAllTheTimeIsWorseThanAHiccupButNotThanAnOutage(t *testing.T) {
	top := strings.Repeat("2", 55)
	var order []session.ID
	for _, v := range lived("a", "222--"+top, strings.Repeat("0", 60), top+"-----", top+"2222-").Worst(Filter{Limit: 4}) {
		order = append(order, v.Session)
	}
	if want := []session.ID{3, 2, 1, 4}; !reflect.DeepEqual(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}

func TestAViewersFiguresOutliveItsRelay(t *testing.T) {
	const story = "22---00011" // on the relay that dies
	at := func(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }
	copied := history.NewStore("dead", 1, 1<<20)
	for second, letter := range story {
		status := control.Status{Layer: max(media.Layer(letter)-'0', media.NoLayer), Why: control.Link}
		copied.Record(at(second), []history.Sample{{Viewer: history.Viewer{Session: 9, Viewing: "v1", Name: "ada", Camera: "drone"}, Status: status}})
	}
	var heir Viewers
	f := Filter{Limit: 10}
	for second := len(story); second <= 200; second++ {
		states := []relay.ViewerState{{Session: 1, Camera: "drone", Status: control.Status{Layer: 2}}, {Session: 2, Camera: "mast", Status: control.Status{Layer: 2}}}
		heir = heir.Next(at(second), "heir", states, func(session.ID) (string, string) { return "ada", "v1" })
		want, checked := map[int][3]int{15: {3, 2, 8}, 200: {}}[second]
		if !checked {
			continue
		}
		earlier := EarlierIn(copied, at(second), f)
		all := Merge([]Report{
			{Relay: Relay{Load: relay.Load{Address: "heir"}}, Worst: heir.Worst(f), Moves: heir.Moves(f, heir.Worst(f), false), Earlier: earlier},
			{Relay: Relay{Load: relay.Load{Address: "keeper"}}, Earlier: earlier},
		}, f.Limit)
		moved, other := all.Worst[0], all.Worst[1]
		if got := [3]int{moved.Stopped, moved.Changes, moved.missed() - 8*moved.dark()}; got != want || moved.Camera != "drone" || other.missed() != 0 {
			t.Errorf("at %d s the stopped seconds, changes and missed layers are %v, want %v, beside %+v", second, got, want, other)
		}
	}
}
