package age

import (
	"slices"
	"testing"
	"time"
)

func TestWhatADecoderHoldsBeyondItsBFramesIsCounted(t *testing.T) {
	plain := func(n int) int { return n }
	oneB := func(n int) int { return n + 1 + map[bool]int{true: 1, false: -1}[n%2 == 1]*min(n, 1) }
	for _, tc := range []struct {
		rule        string
		pts         func(packet int) int // in frames; its dts is its number
		depth, want int                  // of the decoder
	}{
		{"most hold nothing", plain, 0, 0},
		{"some hold what the stream allows", plain, 12, 12},
		{"B-frames are counted elsewhere", oneB, 1, 0},
		{"but not a wait that is longer than they need", oneB, 4, 3},
	} {
		var h Holding
		var inside []int
		for n := range 100 {
			h.Packet(time.Duration(n)*frame, time.Duration(tc.pts(n))*frame)
			if inside = append(inside, tc.pts(n)); len(inside) <= tc.depth {
				continue
			}
			slices.Sort(inside)
			heard := h.Packets()
			if n%5 == 0 { // the news of a packet may be slower than its picture
				heard--
			}
			if got := h.Picture(time.Duration(inside[0])*frame, heard); n > 20 && got != tc.want {
				t.Fatalf("%s: got %d", tc.rule, got)
			}
			inside = inside[1:]
		}
	}
}

func TestPacketsThatQueueWhileADecoderStartsAreNotPicturesHeld(t *testing.T) {
	var h Holding
	for n := range time.Duration(60) {
		h.Packet(n*frame, n*frame)
	}
	if got := h.Picture(0, h.Packets()); got != 0 {
		t.Errorf("got %d", got)
	}
}

func TestTimestampsThatGoBackAreNotPicturesHeld(t *testing.T) {
	var h Holding
	for n := range time.Duration(1000) {
		stamp, told := n%30*frame, min(n, 29)*frame // the muxer holds them still
		h.Packet(told, told)
		if got := h.Picture(stamp, h.Packets()); got != 0 {
			t.Fatalf("picture %d: got %d", n, got)
		}
	}
}
