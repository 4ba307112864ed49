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
