package archive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A Recorder of uniqueDigits is that of one run. A shorter one is that of a directory, and so of all its copies.
const uniqueDigits = 12

// NewRecorder returns a name for one run of an agent.
func NewRecorder() string { return fmt.Sprintf("%016x", rand.Uint64())[:uniqueDigits] }

// withoutTwins leaves out each piece that is only the beginning of another. A copy of
// a directory that was made while it was written has one, which may be merged or uploaded.
func withoutTwins(pieces []Piece) []Piece {
	type identity struct {
		recorder string
		number   int
	}
	same := map[identity][]int{}
	for i, p := range pieces {
		id := identity{p.Recorder, p.Number}
		same[id] = append(same[id], i)
	}
	var kept []Piece
	for i, p := range pieces {
		if !slices.ContainsFunc(same[identity{p.Recorder, p.Number}], func(j int) bool {
			return p.isStartOf(pieces[j]) && (j < i || !pieces[j].isStartOf(p))
		}) {
			kept = append(kept, p)
		}
	}
	return kept
}

func (p Piece) isStartOf(whole Piece) bool {
	ofOneRun := p.isOfOneRunWith(whole)
	if ofOneRun && !p.Start.Equal(whole.Start) && p.Size != whole.Size { // one that is dated anew may be shortened too
		return p.Size < whole.Size
	}
	if p.Start.Equal(whole.Start) || ofOneRun {
		return p.Length < whole.Length || p.Length == whole.Length && p.Size <= whole.Size
	}
	// The first of a take is dated earlier as quicker frames come.
	return p.Number == p.Take && p.Take == whole.Take && p.Start.After(whole.Start) && !p.End().After(whole.End()) && p.Size < whole.Size
}

// isOfOneRunWith is asked of pieces with one Recorder and Number. A run's name may have been taken up
// by the first version, in a copy of its directory. So even that needs the time and the take to agree.
func (p Piece) isOfOneRunWith(other Piece) bool {
	const apart = time.Second // at most, however either is dated
	// A piece becomes the first of a take when it is dated anew, whatever the cause of the gap before it.
	beginsTake := func(p Piece) bool { return p.Take == p.Number && p.Cause != Restart }
	return len(p.Recorder) == uniqueDigits && p.Start.Sub(other.End()) < apart && other.Start.Sub(p.End()) < apart &&
		(p.Take == other.Take || beginsTake(p) || beginsTake(other))
}

// withForks tells apart the takes of agents that ran from copies of one directory, where those have the same Recorder.
// Each piece goes on from the one that ends nearest to where it says that the last did.
func withForks(pieces []Piece) []Piece {
	tails := map[string][]Piece{}
	for i, p := range pieces {
		take := p.take()
		forks, nearest := tails[take], time.Duration(1<<63-1)
		p.fork = len(forks)
		for n, tail := range forks {
			swapped := tail.Number > p.Number && p.Start.Sub(tail.Start) <= MaxOverlap // a very short piece may be dated after the next
			if miss := p.Start.Add(-p.Gap).Sub(tail.End()).Abs(); (tail.Number < p.Number || swapped) && miss < nearest {
				p.fork, nearest = n, miss
			}
		}
		if p.fork == len(forks) {
			forks = append(forks, p)
		}
		forks[p.fork], pieces[i], tails[take] = p, p, forks
	}
	return pieces
}
