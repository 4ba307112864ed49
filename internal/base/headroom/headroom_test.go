package headroom

import "testing"

func TestRoomFollowsGarbageWithinBoundsAndAStormsIsGivenBack(t *testing.T) {
	const mib = 1 << 20
	var g governor
	var allocated uint64
	for _, second := range []struct {
		rule               string
		garbage, live      uint64
		percent, givenBack int
	}{
		{"forwarding needs none", mib / 2, 64 * mib, leastPercent, 0},
		{"a steady stream of joins gets a little", 40 * mib, 64 * mib, 25, 0},
		{"which is left for Go to give back", 0, 64 * mib, leastPercent, 0},
		{"a storm gets no more than the most", 500 * mib, 16 * mib, 400, 0},
		{"a lull is not its end", 20 * mib, 64 * mib, 100, 0},
		{"a calm is, once", 0, 64 * mib, leastPercent, 1},
		{"a large heap gets no less than the least", 500 * mib, 1000 * mib, leastPercent, 0},
	} {
		var percent, givenBack int
		for range looks {
			allocated += second.garbage / looks
			var giveBack bool
			if percent, giveBack = g.look(allocated, second.live); giveBack {
				givenBack++
			}
		}
		if percent != second.percent || givenBack != second.givenBack {
			t.Errorf("%s: GOGC is %d, and memory was given back %d times", second.rule, percent, givenBack)
		}
	}
}

func TestAHeapOfSessionsHasMoreRoomThanOneOfVideo(t *testing.T) {
	const live = 50 << 20
	if video, sessions := forMarking(live/4, live), forMarking(live*3/4, live); video > leastPercent || sessions < 2*leastPercent {
		t.Errorf("video asks for %d%%, and sessions for %d%%", video, sessions)
	}
}

func TestALargeHeapThatIsPressedMayDouble(t *testing.T) {
	const mib, live, garbage = 1 << 20, 512 << 20, 40 // MiB a second
	var g governor
	var percent int
	for look := range uint64(2 * looks) {
		g.weigh(0.8)
		percent, _ = g.look(look*garbage*mib/looks, live)
	}
	if percent != 100 {
		t.Errorf("it has %d%% of room", percent)
	}
}

func TestARelayThatIsPressedPutsOffCollecting(t *testing.T) {
	const mib, live = 1 << 20, 32 << 20
	var g governor
	var allocated uint64
	for _, step := range []struct {
		rule        string
		seconds     int
		load        float64
		garbage     uint64 // MiB a second
		least, most uint64 // of room, in MiB
		givenBack   bool
	}{
		{"one that is half busy has no more room than ever", 5, 0.5, 3, 4, 5, false},
		{"a zone's standbys fit between two collections", 1, 0.8, 8, 128, 128, false},
		{"a lull changes nothing", 5, 0.4, 8, 128, 128, false},
		{"without garbage it needs no room, but is not stopped to give any back", 120, 0.8, 0, 4, 5, false},
		{"that waits for a calm", 16, 0.4, 0, 4, 5, true},
	} {
		room, givenBack := uint64(0), false
		for range step.seconds * looks {
			allocated += step.garbage * mib / looks
			g.weigh(step.load)
			percent, giveBack := g.look(allocated, live)
			room, givenBack = live*uint64(percent)/100/mib, givenBack || giveBack
		}
		if room < step.least || room > step.most || givenBack != step.givenBack {
			t.Errorf("%s: it has %d MiB, and has given some back: %v", step.rule, room, givenBack)
		}
	}
}

// heap plays Go's part: it starts a collection itself with a twentieth of its room left, and whoever allocates then does the marking.
type heap struct {
	governor
	live, held, allocated uint64
	byGo, byUs            int // collections
}

func (h *heap) run(looksLong int, load float64, garbagePerSecond uint64) {
	for range looksLong {
		h.held, h.allocated = h.held+garbagePerSecond/looks, h.allocated+garbagePerSecond/looks
		h.weigh(load)
		percent, _ := h.look(h.allocated, h.live)
		told, collect := h.lead(percent, h.live, h.held)
		switch room := h.live * uint64(told) / 100; {
		case h.held >= h.live+room-room/20:
			h.byGo, h.held = h.byGo+1, h.live
		case collect:
			h.byUs, h.held = h.byUs+1, h.live
		}
	}
}

// The figures are those of a survivor in make test-peak.
func TestABusyRelayNeverLeavesACollectionToGo(t *testing.T) {
	const mib = 1 << 20
	h := heap{live: 24 * mib, held: 24 * mib}
	h.run(10*looks, 0.1, mib)
	if h.byGo == 0 || h.byUs > 0 {
		t.Errorf("Go collected an idle relay's garbage %d times, and the relay %d times", h.byGo, h.byUs)
	}
	h.run(looks, 0.45, 0)
	h.byGo = 0
	for _, step := range []struct {
		rule        string
		looks       int
		load        float64
		garbage     uint64 // MiB a second
		least, most int    // collections
		mostHeld    uint64 // MiB, at the end
	}{
		{"one that is half busy keeps its heap as small as ever", 30 * looks, 0.45, 1, 5, 8, 30},
		{"a failover's burst is not held up", 4, 1, 20, 0, 0, 40},
		{"nor are the standbys that follow", 12 * looks, 0.8, 5, 0, 0, 100},
		{"the room then shrinks to less than their garbage", 30 * looks, 0.7, 0, 1, 1, 24},
		{"a loop with no time to spare waits, but not for ever", 25 * looks, 1, 4, 1, 1, 50},
		{"a storm is kept up with", 10 * looks, 0.9, 200, 10, 20, 24 + 128 + 20},
	} {
		h.byUs = 0
		h.run(step.looks, step.load, step.garbage*mib)
		if h.byGo > 0 || h.byUs < step.least || h.byUs > step.most || h.held > step.mostHeld*mib {
			t.Errorf("%s: Go collected %d times, and the relay %d times; it holds %d MiB", step.rule, h.byGo, h.byUs, h.held/mib)
		}
	}
}
