package throttle

import "time"

const (
	// LeastGather is the least time from one turn of a crowded loop to the next.
	LeastGather = time.Millisecond
	// A loop that turns so often is never idle, and cannot tell how much time it has left. Each turn has a cost of its own, and packets
	// that gather leave in one system call. So past gatherShare of its time it waits longer, by gatherStep at each report, up to mostPatience.
	gatherShare, gatherStep, mostPatience = 0.75, time.Millisecond, 7 * time.Millisecond
	// A busy loop waits for busyGather at least. It is busy from busyFrom of its time, over about busyReports, and until that is under busyUntil.
	// Its relay is thrifty for all of that time, and its pacers then make up for the wait.
	busyGather, busyFrom, busyUntil, busyReports = 4 * time.Millisecond, 0.3, 0.15, 10
	// Among several loops a packet also waits for the others, and to read the port costs each less. So one waits only for sharedGather.
	sharedGather = 2 * time.Millisecond
)

// Gather is how long a loop lets datagrams gather between its turns.
type Gather struct {
	Several bool // loops are at work

	patience time.Duration
	share    float64 // of late
	busy     bool
}

// Worked takes the share of its time that the loop has worked since the last call.
func (g *Gather) Worked(share float64) {
	change := time.Duration(float64(gatherStep) * min(10*(share-gatherShare), 2))
	g.patience = min(max(g.patience+change, 0), mostPatience)
	g.share += (share - g.share) / busyReports
	g.busy = g.share >= busyFrom || g.busy && g.share >= busyUntil
}

// For returns the least time from the beginning of one turn to that of the next.
func (g *Gather) For() time.Duration {
	least := LeastGather
	if g.busy && g.Several {
		least = sharedGather
	} else if g.busy {
		least = busyGather
	}
	return max(LeastGather+g.patience, least)
}
