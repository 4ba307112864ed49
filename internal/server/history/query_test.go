package history

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAViewingIsFoundByTheNameThatThePageShows(t *testing.T) {
	office, home := netip.MustParseAddr("203.0.113.7"), netip.MustParseAddr("2001:db8::7")
	store := play(roomy("a"), 0, 5,
		Sample{Viewer: Viewer{Session: 1, Name: "Zoë", Address: office}}, Sample{Viewer: Viewer{Session: 2, Address: office}}, Sample{Viewer: Viewer{Session: 3, Address: home}})
	for typed, want := range map[string]string{"zoe": "a#1", "203.0.113.7": "a#2", "203.0.113.7:4000": "a#2", "DB8": "a#3", "[2001:db8::7]:4000": "a#3"} {
		if found := search(Query{Interval: between(0, 5), Name: typed}, nil, store).Viewings; len(found) != 1 || Refer(found[0].ID).player != want {
			t.Errorf("%q finds %+v, want %s", typed, found, want)
		}
	}
}

func TestAGapEndsWhenItsRelayIsRemoved(t *testing.T) {
	gap := func(relay session.Address, from, to int) Gap { return Gap{Relay: relay, Interval: between(from, to)} }
	got := UntilRemoval([]Gap{gap("dead", 0, 5), gap("dead", 10, 60), gap("old", 30, 60), gap("silent", 10, 60)}, map[session.Address]int64{"dead": at(20).UnixMilli(), "old": at(20).UnixMilli()})
	if want := []Gap{gap("dead", 0, 5), gap("dead", 10, 20), gap("silent", 10, 60)}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
