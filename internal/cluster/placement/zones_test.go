package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// fleetOf makes empty relays of 100 seats from names such as eu/a#1.
func fleetOf(names ...string) (f Fleet) {
	for _, name := range names {
		zone, _, _ := strings.Cut(name, "#")
		f = append(f, Relay{Address: session.Address(name), Zone: Zone(zone), Weight: 100, Open: true, Free: 100, Room: 100})
	}
	return f
}

func zonesOf(each int, zones ...string) (f Fleet) {
	for i := range each * len(zones) {
		f = append(f, fleetOf(fmt.Sprint(zones[i%len(zones)], "#", i))...)
	}
	return f
}

func TestEqualRelaysAreRankedAsClientsOrderThem(t *testing.T) {
	f := zonesOf(7, "eu/a", "eu/b")
	for i := range 1000 {
		if got, want := Rank(fmt.Sprint(i), f, []string{"eu"}).Addresses(), Order(fmt.Sprint(i), f.Addresses()); !slices.Equal(got, want) {
			t.Fatalf("camera %d: got %v, want %v", i, got, want)
		}
	}
}

func TestCamerasStayInTheirRegionAndAreSharedBySize(t *testing.T) {
	f := fleetOf("eu/a#1", "eu/b#1", "ap/a#1", "us/a#1")
	f[0].Weight, f[2].Weight = 400, 10_000
	large := 0
	for i := range 10_000 {
		order := Rank(fmt.Sprint(i), f, []string{"eu", "us"})
		if order[2] != f[3] || order[3] != f[2] {
			t.Fatalf("camera %d has the order %v", i, order.Addresses())
		}
		if order[0] == f[0] {
			large++
		}
	}
	if large < 7800 || large > 8200 {
		t.Errorf("the relay with 80%% of the seats got %d of 10,000 cameras", large)
	}
}

func TestWhereClientsStandBy(t *testing.T) {
	for _, tc := range []struct{ rule, others, want string }{
		{"another zone of the region", "eu/a#2 us/a#1 eu/b#1", "eu/b#1"},
		{"its own zone before another region", "us/a#1 eu/a#2", "eu/a#2"},
		{"another region before none", "us/a#1", "us/a#1"},
		{"a relay without a zone is near, and fails alone", "eu/a#2 us/a#1 #1", "#1"},
	} {
		f := fleetOf(strings.Fields("eu/a#1 eu/down#1 " + tc.others)...)
		f[1].Open = false
		if got := f.Standbys(f[0]).Addresses(); len(got) != 1 || string(got[0]) != tc.want {
			t.Errorf("%s: got %v", tc.rule, got)
		}
	}
}

func TestARouteOutlastsTwoZonesAndTheRegion(t *testing.T) {
	f := fleetOf("eu/a#1", "eu/b#1", "eu/a#2", "eu/b#2", "eu/c#full", "eu/c#2", "us/a#1", "ap/a#1")
	f[4].Room = 0
	if got, want := f.Fallbacks(f[0], f[1])[:3], []session.Address{"eu/c#2", "us/a#1", "eu/b#2"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNoTwoCopiesHaveOneTwin(t *testing.T) {
	for _, zones := range [][]string{{"eu/a"}, {"eu/a", "eu/b"}, {"eu/a", "eu/b", "eu/c"}} {
		f, taken, pairs := Rank("hot", zonesOf(6, zones...), nil), map[Relay]bool{}, map[[2]Zone]int{}
		for _, r := range f {
			twin := f.Twins(r)[0]
			if taken[twin] || twin == r || len(zones) > 1 && twin.Zone == r.Zone {
				t.Errorf("%v: %s has the twin %s", zones, r.Address, twin.Address)
			}
			taken[twin] = true
			pairs[[2]Zone{r.Zone, twin.Zone}]++
		}
		if len(zones) == 3 && pairs[[2]Zone{"eu/a", "eu/b"}] != 3 {
			t.Errorf("a zone's loss is not shared evenly: %v", pairs)
		}
	}
}

func TestAHotCameraFillsItsRegionEvenlyBeforeAnother(t *testing.T) {
	f := fleetOf("eu/a#1", "eu/b#1", "eu/b#2", "us/a#1")
	f[2].Weight, f[2].Free, f[2].Room = 200, 200, 190
	viewers := map[session.Address]int{}
	for joined := 1; joined <= 401; joined++ {
		spill := f.Spill(f[1])
		to := spill.Seat(f)
		if doors := spill.Doors(spill.Door(4, func(r session.Address) int { return viewers[r] }).Address, 1); len(doors) > 0 {
			to = doors[0]
		}
		viewers[to.Address]++
		f[f.index(to.Address)].Free--
		f[f.index(to.Address)].Room--
		want, checked := map[int]string{25: "0 25 0 0", 100: "25 25 50 0", 200: "50 50 100 0", 400: "100 100 200 0", 401: "100 100 200 1"}[joined]
		if got := fmt.Sprint(viewers["eu/a#1"], viewers["eu/b#1"], viewers["eu/b#2"], viewers["us/a#1"]); checked && got != want {
			t.Errorf("%d viewers are shared as %s, want %s", joined, got, want)
		}
	}
}

func TestAListNamesRelaysOfItsOwnRegionOrSpreadsACrowd(t *testing.T) {
	f := zonesOf(10, "eu/a", "eu/b", "us/a")
	origin, firstOffers := f[0].Address, map[session.Address]int{}
	for _, lister := range f {
		cold := f.Entrances(lister.Address).Of("cam", origin, false, 4)[:4]
		if lister.Zone.Region() == "us" {
			if want := Rank("cam", f.Near(lister.Zone), nil).Addresses()[:4]; !slices.Equal(cold, want) {
				t.Errorf("%s lists %v, and not %v", lister.Address, cold, want)
			}
		} else if cold[0] != origin || !strings.HasPrefix(string(cold[1]), "eu/b") || strings.Contains(fmt.Sprint(cold), "us/") {
			t.Errorf("%s lists %v", lister.Address, cold)
		}
		firstOffers[Order("cam", f.Entrances(lister.Address).Of("cam", origin, true, 4)[:4])[0]]++
	}
	for relay, n := range firstOffers {
		if n > len(f)/4 {
			t.Errorf("%s gets the first offers from %d of %d lists", relay, n, len(f))
		}
	}
}

func TestWhichMovesAreWorthMaking(t *testing.T) {
	at := func(viewers int) Relay { return Relay{Weight: 100, Free: 100 - viewers} }
	for _, tc := range []struct {
		rule              string
		from, to, viewers int
		want              bool
	}{
		{"loads near the mean are left alone", 58, 42, 5, false},
		{"a full relay sheds", 70, 48, 5, true},
		{"an empty one is filled", 52, 0, 20, true},
		{"no relay is made too full", 90, 45, 20, false},
		{"two relays do not just trade places", 55, 20, 35, false},
		{"a camera that nobody watches stays", 90, 0, 0, false},
	} {
		if got := Gain(at(tc.from), at(tc.to), tc.viewers, 0.5); (got > 0 && Uneven(at(tc.from), at(tc.to), 0.5, Tolerance)) != tc.want {
			t.Errorf("%s: the gain is %v", tc.rule, got)
		}
	}
}
