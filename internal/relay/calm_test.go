package relay

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func peerNumber(i int) session.Address { return session.Address(fmt.Sprint("peer-", i)) }

// among has so many peers of the relay's region beat for a time. Those whose numbers are given are out of service.
func (b *bench) among(peers int, d time.Duration, out ...int) {
	b.config.Zone = "eu/a"
	for range d / time.Second {
		for i := range peers {
			address := peerNumber(i)
			if i < 2 {
				address = order[1+i]
			}
			message, _ := json.Marshal(Load{Address: address, Ready: !slices.Contains(out, i), Capacity: 100, Room: 100, Zone: "eu/b"})
			b.Heard(b.now, cluster.Subject, message)
		}
		b.run(time.Second)
		fleet := b.fleet(b.now, append(b.Peers(), self))
		b.reviewCalm(b.now, fleet, fleet[len(fleet)-1])
	}
}

func TestMovesWaitOnlyIfAFifthOfTheRelaysHaveComeOrGone(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		peers int
		out   []int
		waits bool
	}{
		{"one of twelve is much", 11, []int{4}, true},
		{"three of thirty are not", 29, []int{4, 5, 6}, false},
		{"six of thirty are", 29, []int{4, 5, 6, 7, 8, 9}, true},
	} {
		b := newBench(100)
		b.among(tc.peers, 2*calmFor)
		b.among(tc.peers, 3*time.Second, tc.out...)
		b.among(tc.peers, 3*time.Second)
		if waits := b.now.Sub(b.calm.since("eu/a")) < calmFor; waits != tc.waits {
			t.Errorf("%s: waiting is %v", tc.rule, waits)
		}
		if b.calm.settled(b.now, peerNumber(4)) || !b.calm.settled(b.now, peerNumber(3)) {
			t.Errorf("%s: only those that were away must be sent nobody", tc.rule)
		}
		if b.among(tc.peers, calmFor); b.now.Sub(b.calm.since("eu/a")) < calmFor || !b.calm.settled(b.now, peerNumber(4)) {
			t.Errorf("%s: it still waits %v later", tc.rule, calmFor)
		}
	}
}

func TestOthersThatComeAndGoKeepNoStandbyOnARelayThatHasLeft(t *testing.T) {
	b := newBench(100)
	b.among(29, calmFor)
	b.among(29, 10*time.Second, 4)
	b.among(29, time.Second, 4, 5)
	if since := b.now.Sub(b.leftAt(b.now, peerNumber(4))); since < 10*time.Second {
		t.Errorf("it seems to have left %v ago", since)
	}
}

func TestSmallCamerasMoveTogetherWhereRelaysTakeTurns(t *testing.T) {
	b := newBench(600)
	var cameras []*camera
	for i := range 60 {
		cameras = append(cameras, b.camera(b.now, fmt.Sprint("cam-", i)))
		cameras[i].seated = 5
	}
	full := placement.Relay{Address: self, Weight: 600, Open: true, Free: 360}
	empty := placement.Relay{Address: next, Weight: 600, Open: true, Free: 600, Room: 600}
	for peers, want := range map[int]int{2: 5, 29: 50} { // with their cameras, 50 viewers are joinsPerDoor
		region := slices.Repeat(placement.Fleet{full, full, empty}, (peers+1)/3)
		if _, viewers := b.camerasFor(full, empty, region, cameras, placement.Tolerance); viewers > want || viewers < want*4/5 {
			t.Errorf("beside %d peers, %d viewers go at once", peers, viewers)
		}
	}
}

func TestAFewViewersOnTheirWayDoNotHoldUpALargeRegion(t *testing.T) {
	b := newBench(600)
	c, full := b.camera(b.now, "cam"), placement.Relay{Address: self, Weight: 600}
	c.move.to = next
	for _, tc := range []struct {
		relays, viewers, free int
		few                   bool
	}{{30, 4, 300, true}, {30, 50, 300, false}, {30, 4, 30, false}, {smallRegion, 4, 300, false}} {
		c.seated = tc.viewers
		if _, few := viewersLeaving(full, slices.Repeat(placement.Fleet{{Weight: 600, Free: tc.free}}, tc.relays), []*camera{c}); few != tc.few {
			t.Errorf("%+v: few is %v", tc, few)
		}
	}
}
