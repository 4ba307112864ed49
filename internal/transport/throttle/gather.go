package throttle

import "time"

const (
	// LeastGather is the least time from one turn of a crowded loop to the next.
	LeastGather = time.Millisecond
	// A loop that turns so often is never idle, and cannot tell how much time it has left. Each turn has a cost of its own, and packets
	// that gather leave in one system call. So past gatherShare of its time it waits longer, by gatherStep at each report, up to mostPatience.
	gatherShare, gatherStep, mostPatience = 0.75, time.Millisecond, 7 * time.Millisecond
)

// Gather is how long a loop lets datagrams gather between its turns.
type Gather struct{ patience time.Duration }

// Worked takes the share of its time that the loop has worked since the last call.
func (g *Gather) Worked(share float64) {
	change := time.Duration(float64(gatherStep) * min(10*(share-gatherShare), 2))
	g.patience = min(max(g.patience+change, 0), mostPatience)
}

// For returns the least time from the beginning of one turn to that of the next.
func (g *Gather) For() time.Duration { return LeastGather + g.patience }
