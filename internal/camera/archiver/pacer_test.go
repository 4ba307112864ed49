package archiver

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

func TestAnUploadsShareOfTheUplink(t *testing.T) {
	const mbps, trickle = units.Mbps, 10 * units.Kbps
	free := scavenge.Room{Most: 2 * mbps}
	for _, tc := range []struct {
		rule        string
		room        client.Room
		after       time.Duration
		least, most units.Bitrate
	}{
		{"it leaves slack, however long it goes on", client.Room{Measured: true, Room: free, Unused: 2 * mbps}, 10 * time.Minute, mbps * 3 / 2, mbps * 17 / 10},
		{"an old limit does not starve it", client.Room{Measured: true, Unused: 2 * mbps}, time.Minute, mbps * 3 / 2, mbps * 17 / 10},
		{"a fast link keeps up with a large source", client.Room{Measured: true, Room: free, Unused: 90 * mbps}, 4 * time.Minute, 60 * mbps, 77 * mbps},
		{"and one with no known limit with fifty, soon", client.Room{Measured: true, Room: scavenge.Room{Most: scavenge.Fastest}, Unused: 300 * mbps}, 90 * second, 200 * mbps, 255 * mbps},
		{"a shed layer has the room first", client.Room{Measured: true, Room: free, Shed: true}, 20 * second, 0, trickle},
		{"and then it has a turn", client.Room{Measured: true, Room: free, Shed: true}, 50 * second, mbps, 2 * mbps},
		{"it gives way to a queue", client.Room{Measured: true, Room: scavenge.Room{Most: mbps, Congested: true}}, 0, 0, trickle},
		{"it needs no relay", client.Room{}, 5 * second, 15 * mbps, 20 * mbps},
	} {
		const measured = 5 * second
		var s share
		var sent units.Bytes
		for at := time.Duration(0); at < tc.after+measured; at += ms {
			now := units.Instant(second + at)
			s.observe(now, tc.room)
			if n, _ := s.pacer.Take(now, s.room.Room, 32<<10); at >= tc.after {
				sent += n
			}
		}
		if sent < tc.least.In(measured) || sent > tc.most.In(measured) {
			t.Errorf("%s: %v go in %v", tc.rule, sent, measured)
		}
	}
}

func TestAFleetsUploadsGiveWayToEveryCamerasPicture(t *testing.T) {
	calm := client.Room{Measured: true, Room: scavenge.Room{Most: 2 * units.Mbps}}
	hurt := client.Room{Measured: true, Room: scavenge.Room{Most: units.Mbps, Congested: true}}
	for _, rooms := range [][3]client.Room{{{}, calm, calm}, {calm, {}, calm}, {calm, hurt, hurt}, {hurt, calm, hurt}} {
		if got := leftByBoth(rooms[0], rooms[1]); got != rooms[2] {
			t.Errorf("%+v and %+v leave %+v", rooms[0], rooms[1], got)
		}
	}
}

func TestAFleetsUploadsShareOnePaceOnlyWhileAPictureIsLive(t *testing.T) {
	for _, live := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			shared := newPacer(func() client.Room { return client.Room{Measured: live, Room: scavenge.Room{Most: 2 * units.Mbps}} })
			var uploads sync.WaitGroup
			for range map[bool]int{false: 8, true: 1}[live] {
				p := newPacer(func() client.Room { return client.Room{} })
				p.shared = shared
				uploads.Go(func() {
					for left := 10 << 20; left > 0; {
						left -= p.await(min(left, 32<<10))
					}
				})
			}
			if uploads.Wait(); time.Since(shared.began) > 20*second != live {
				t.Errorf("with another's picture live: %v, 10 MiB each take %v", live, time.Since(shared.began))
			}
		})
	}
}

func TestAnUploadThatRestsNeverLeavesItsRequestIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(func() (room client.Room) {
			room.Measured, room.Shed, room.Congested, room.Queued = true, true, true, true
			return room
		})
		for range 200 {
			began := time.Now()
			if p.await(1 << 20); time.Since(began) > 5*time.Second {
				t.Fatalf("it sends nothing for %v", time.Since(began))
			}
		}
	})
}
