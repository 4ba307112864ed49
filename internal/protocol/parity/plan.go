package parity

import (
	"math"
	"time"
)

const (
	// A loss that is not made good freezes the picture for about freezeCost, and
	// such freezes may take up tolerated of the time.
	freezeCost = 600 * time.Millisecond
	tolerated  = 0.001
	// longestWait is the most that a loss should wait for the parity after it.
	longestWait = 150 * time.Millisecond
	// margin is what it takes to notice a loss and to send the rest of its frame.
	margin = 30 * time.Millisecond
	// belated is the share of losses that are noticed too late for the only repair that there is time for.
	belated = 0.1
)

// Path is what decides how much parity a stream needs.
type Path struct {
	Packets  float64       // a second
	Interval time.Duration // between frames
	RTT      time.Duration
	// Spare is how much later than usual a packet could arrive and still be shown.
	Spare time.Duration
	// Runs is the share of packets that begin a run of losses, of Burst packets on average.
	Runs, Burst float64
}

// Repairable reports whether a packet with so much time to spare could be sent again, if it were lost.
func Repairable(spare, rtt time.Duration) bool { return spare > rtt+2*margin }

// Share returns how many parity packets to send for each packet of video: the
// fewest that keep freezes rare. Where there is time to ask twice for a lost
// packet, that is none.
func (p Path) Share() float64 {
	if p.Runs == 0 || p.Packets == 0 || p.Spare > 2*(p.RTT+margin) {
		return 0
	}
	wait := min(max(p.Spare-margin, p.Interval), longestWait)
	window := min(p.Packets*wait.Seconds(), Window)
	allowed := tolerated * window / p.Packets / freezeCost.Seconds()
	if Repairable(p.Spare-p.Interval, p.RTT) {
		allowed /= min(1, 2*p.Runs*p.Burst+belated) // unless the request or the repair is lost too
	}
	for extra := range int(window) {
		if p.exceeds(window+float64(extra), extra) <= allowed {
			return float64(extra) / window
		}
	}
	return 1
}

// exceeds returns the chance that more than limit of so many packets are lost,
// when runs come at random and their lengths are geometric.
func (p Path) exceeds(packets float64, limit int) float64 {
	// Panjer's recursion gives the chance of each total from those below it.
	var chance [Window]float64
	runs, goesOn := p.Runs*packets, 1-1/max(p.Burst, 1)
	chance[0] = math.Exp(-runs)
	rest := 1 - chance[0]
	for total := 1; total <= limit; total++ {
		for length, ofLength := 1, 1-goesOn; length <= total; length, ofLength = length+1, ofLength*goesOn {
			chance[total] += runs * float64(length) / float64(total) * ofLength * chance[total-length]
		}
		rest -= chance[total]
	}
	return rest
}
