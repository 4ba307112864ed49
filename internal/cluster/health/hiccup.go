package health

// A machine's way out may choke for a fraction of a second, as when its host is busy. Every viewer's estimator takes that for
// its own link, gives up a layer, and waits 10 s or more to try again. Only the relay can see that all paths choked at once.
// journal/decisions/cluster/a-hiccup-at-the-relay.md has the runs. All these count samples.
const (
	// A hiccup shows on the paths to all peers, and to widespread of the viewers, who must be at least leastViewers.
	leastViewers = 8
	// One that lasts for over longestHiccup is a limit, for which viewers do right to give up layers.
	longestHiccup = 4
	// Layers are given back from clearFor after it, in Waves, so that a limit that lower layers hide is met gently.
	clearFor, Waves = 2, 3
	// If it shows again by relapseWithin after the last wave, it is such a limit. No other is then believed in for restFor.
	relapseWithin, restFor = 3, 120
)

// Choke is what one sample shows of the relay's way out.
type Choke struct {
	Peers           bool // the paths to all of them have lost or delayed Pings
	Viewers, Choked int  // the second have had packets lost or delayed
}

// Hiccups finds the brief faults of a relay's own network. The zero Hiccups is ready to use.
type Hiccups struct {
	age     int // of the hiccup under way, or zero
	clear   int // since it last showed
	resting int
	last    Choke
}

// Note takes a sample. It returns the wave of viewers that is to have its layers back now, from 1 to Waves, or else zero.
func (h *Hiccups) Note(c Choke) (wave int) {
	// Peers answer sooner than viewers report, so the two may show in successive samples.
	shows := (c.Peers || h.last.Peers) && c.Viewers >= leastViewers && float64(c.Choked) >= widespread*float64(c.Viewers)
	h.last = c
	switch {
	case h.resting > 0:
		h.resting--
	case shows && (h.age >= longestHiccup || h.clear >= clearFor):
		*h = Hiccups{resting: restFor}
	case shows:
		h.age, h.clear = h.age+1, 0
	case h.age > 0:
		h.age, h.clear = h.age+1, h.clear+1
		wave = h.clear - clearFor + 1
	}
	if wave >= Waves+relapseWithin {
		h.age, h.clear = 0, 0
	}
	if wave < 1 || wave > Waves {
		return 0
	}
	return wave
}

// UnderWay reports whether what viewers' estimators now find may be a hiccup's doing.
func (h *Hiccups) UnderWay() bool { return h.age > 0 && h.clear < clearFor+Waves }
