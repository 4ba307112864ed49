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
