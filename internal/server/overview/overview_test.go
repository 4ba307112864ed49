package overview

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

var office = netip.MustParseAddrPort("203.0.113.7:4000")

// lived returns viewers 1, 2 and so on, each after a second on every layer of
// its story, in which a dash is no video.
func lived(on session.Address, stories ...string) (vs Viewers) {
	for second := range stories[0] {
		var states []relay.ViewerState
		for i, story := range stories {
			layer := max(media.Layer(story[second])-'0', media.NoLayer)
			states = append(states, relay.ViewerState{Session: session.ID(i + 1), Remote: office, Status: control.Status{Layer: layer}})
		}
		vs = vs.Next(time.Unix(int64(second), 0), on, states, func(session.ID) (string, string) { return "Ada Lovelace", "" })
	}
	return vs
}

func TestNoVideoIsWorstThenLowLayersThenRestlessOnes(t *testing.T) {
	var order []session.ID
	for _, v := range lived("a", "-222", "1111", "0202", "22-2", "0000").Worst(Filter{Limit: 4}) {
		order = append(order, v.Session)
	}
	if want := []session.ID{4, 5, 3, 2}; !reflect.DeepEqual(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}

func TestASmallPictureThatWasAskedForIsNotWorstOff(t *testing.T) {
	vs := Viewers{}.Next(time.Unix(0, 0), "a", []relay.ViewerState{
		{Session: 1, Status: control.Status{Layer: 0, Why: control.Capped}, Forgone: 2},
		{Session: 2, Status: control.Status{Layer: 1, Why: control.Link}},
		{Session: 3, Status: control.Status{Layer: 0, Why: control.Link}},
	}, func(session.ID) (string, string) { return "", "" })
	filter := Filter{Limit: 2}
	all := Merge([]Report{{Worst: vs.Worst(filter), Total: vs.Count(filter)}}, filter.Limit)
	if len(all.Worst) != 2 || all.Worst[0].Session != 3 || all.Worst[1].Session != 2 || all.Total != 3 {
		t.Errorf("got %+v", all)
	}
}

func TestAViewerWhoseFramesDoNotArriveIsWorstOff(t *testing.T) {
	worst := Viewers{}.Next(time.Unix(0, 0), "a", []relay.ViewerState{
		{Session: 1, Status: control.Status{Layer: 0, Why: control.Link}},
		{Session: 2, Status: control.Status{Layer: 0, Why: control.Undelivered}, Forgone: 2},
	}, func(session.ID) (string, string) { return "", "" }).Worst(Filter{Limit: 1})[0]
	if worst.Session != 2 || worst.Undelivered != 1 {
		t.Errorf("got %+v", worst)
	}
}

func TestAnOverbookedRelayHasNoRoom(t *testing.T) {
	if room := Merge([]Report{{Relay: Relay{Load: relay.Load{Room: -40}}}}, 0).Relays[0].Room; room != 0 {
		t.Errorf("it has room for %d", room)
	}
}

func TestAViewerIsFoundByPartOfTheirName(t *testing.T) {
	for part, want := range map[string]int{"": 1, "love": 1, "Grace": 0} {
		if got := len(lived("a", "2").Worst(Filter{Name: part, Limit: 1})); got != want {
			t.Errorf("%q found %d, want %d", part, got, want)
		}
	}
}

func TestHistoryIsBoundedAndLeavesWithItsViewer(t *testing.T) {
	vs := lived("a", "-----"+strings.Repeat("1", remembered))
	if v, _ := vs.One(1); len(v.History) != remembered || v.Stopped != 0 {
		t.Errorf("%d samples, stopped %v", len(v.History), v.Stopped)
	}
	if _, ok := vs.Next(time.Time{}, "a", nil, nil).One(1); ok {
		t.Error("a viewer who left is remembered")
	}
}

func TestReportsAddUpAcrossRelays(t *testing.T) {
	live := media.Ladder{{Live: true}}
	report := func(on session.Address, layer string, source relay.CameraState) Report {
		return Report{Relay: Relay{Load: relay.Load{Address: on}}, Sources: []relay.CameraState{source}, Uplinks: lived(on, layer).Uplinks()}
	}
	got := Merge([]Report{
		report("copy", "0", relay.CameraState{Name: "drone", Upstream: "home", Ladder: live, Viewers: [3]int{1, 0, 0}}),
		report("standby", "-", relay.CameraState{Name: "drone"}),
		report("home", "2", relay.CameraState{Name: "drone", Ladder: live, Viewers: [3]int{0, 0, 1}}),
	}, 0)
	cameras := []Camera{{Name: "drone", Relay: "home", Ladder: live, Viewers: [3]int{1, 0, 1}, Copies: []session.Address{"copy"}}}
	uplinks := []Uplink{{Address: office.Addr(), Viewers: [3]int{1, 0, 1}}}
	if !reflect.DeepEqual(got.Cameras, cameras) || !reflect.DeepEqual(got.Uplinks, uplinks) {
		t.Errorf("got %+v", got)
	}
}

func TestARelayThatAnswersAtTwoAddressesIsCountedOnce(t *testing.T) {
	report := Report{Relay: Relay{Load: relay.Load{Address: "https://new"}}, Worst: []Viewer{{}}}
	silent := Report{Relay: Relay{Load: report.Relay.Load, Error: "no answer"}}
	if all := Merge([]Report{silent, report, report}, 10); len(all.Relays) != 1 || len(all.Worst) != 1 {
		t.Errorf("got %+v", all)
	}
}
