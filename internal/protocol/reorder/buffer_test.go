package reorder

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const start = units.Instant(time.Hour)

// Whatever the network does, packets come out rising, unaltered, and with every
// gap declared; and the buffer holds no more than its bound.
func TestPacketsComeOutInOrderOrAfterADeclaredGap(t *testing.T) {
	for seed := range uint64(20) {
		var b Buffer
		random, now, highest, last := rand.New(rand.NewPCG(seed, 0)), start, 65000, -1
		for range 5000 {
			now = now.Add(time.Millisecond)
			if highest += random.IntN(2); random.IntN(1000) == 0 {
				highest += random.IntN(2 * maxSpan)
			}
			n := highest - random.IntN(8)
			b.Add(Packet{
				Seq: uint16(n), Entry: n%50 == 0, Marker: n%5 == 4, Arrived: now, Expires: now.Add(300 * time.Millisecond),
				Payload: []byte{byte(n >> 16), byte(n >> 8), byte(n)},
			})
			for p, gap := b.Peek(now, false); p != nil; p, gap = b.Peek(now, false) {
				n := int(p.Payload[0])<<16 | int(p.Payload[1])<<8 | int(p.Payload[2])
				if p.Seq != uint16(n) || n <= last || !gap && n != last+1 {
					t.Fatalf("seed %d: packet %d after %d, gap %v", seed, n, last, gap)
				}
				last = n
				b.Pop(now)
			}
			if b.GivesUp(false) <= now || len(b.slots) > 2*maxSpan {
				t.Fatalf("seed %d: %d slots, giving up in %v", seed, len(b.slots), b.GivesUp(false).Sub(now))
			}
		}
	}
}

func TestAfterAnOutageOnlyTheNewestHolesAreAskedFor(t *testing.T) {
	var b Buffer
	for _, seq := range []uint16{0, 1000} {
		b.Add(Packet{Seq: seq, Entry: seq == 0, Marker: true, Arrived: start, Expires: units.Never})
	}
	asked := slices.Collect(wire.NACKed(b.AppendNACK(nil, start, 1, Timing{Retry: time.Second})))
	if len(asked) != maxAsked-1 || asked[len(asked)-1] != 999 {
		t.Errorf("asked for %v", asked)
	}
}

func TestARepairMayBeginAStreamButNotMoveOne(t *testing.T) {
	var b Buffer
	repair := Packet{Seq: 7, Entry: true, Repair: true, Arrived: start, Expires: units.Never}
	b.Add(repair)
	if p, _ := b.Peek(start, true); p == nil || p.Seq != 7 {
		t.Errorf("a keyframe whose first sending was lost began with %v", p)
	}
	if repair.Seq += 2 * maxSpan; b.Add(repair) != Duplicate {
		t.Error("a repair from far away was taken")
	}
}
