package vtime

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms         = time.Millisecond
	longNotice = 15 * ms
)

// gossip has islands pass tokens around, on a coarse grid of times so that ties
// are common, and returns a digest of the order in which each saw them.
func gossip(workers int, window, slack time.Duration) []uint64 {
	const count, notice = 40, 4 * ms
	w := NewWorld(0, workers)
	islands, seen, dice := make([]*Island, count), make([]uint64, count), make([]*rand.Rand, count)
	var pass func(at int, token uint64)
	pass = func(at int, token uint64) {
		seen[at] = seen[at]*31 + token + uint64(islands[at].Now())
		to, delay := dice[at].IntN(count), time.Duration(dice[at].IntN(3))*ms
		if !islands[at].Feeds(islands[to]) {
			delay += notice
		}
		if at != to && (at%3 == 2 || to%3 == 0) {
			delay += 2 * longNotice
		}
		islands[at].Post(islands[to], islands[at].Now()+delay, Func(func() { pass(to, token) }))
	}
	for i := range islands {
		islands[i], dice[i] = w.Island(i%3), rand.New(rand.NewPCG(uint64(i), 0))
		if i%3 == 0 {
			islands[i].GetsNotice(slack)
		} else if i%3 == 2 {
			islands[i].GivesNotice(slack)
		}
		for token := range uint64(5) {
			islands[i].After(0, func() { pass(i, 5*uint64(i)+token) })
		}
	}
	w.Run(2*time.Second, window)
	return seen
}

func TestNeitherCoresNorWindowsNorNoticeChangeTheResult(t *testing.T) {
	want := gossip(1, 4*ms, 0)
	if !slices.Equal(gossip(8, 4*ms, longNotice), want) || !slices.Equal(gossip(3, 700*time.Microsecond, 9*ms), want) {
		t.Error("some island saw events in another order")
	}
}

func TestEventsComeInOrderOfTimeAndThenOfPosting(t *testing.T) {
	w, random := NewWorld(0, 1), rand.New(rand.NewPCG(1, 2))
	island := w.Island(0)
	var got []time.Duration
	for n := range time.Duration(1000) {
		island.After(time.Duration(random.IntN(50))*ms, func() { got = append(got, island.Now()+n) })
	}
	if w.Run(time.Second, 7*ms); len(got) != 1000 || !slices.IsSorted(got) {
		t.Errorf("got %v", got)
	}
}

func TestATimerFiresOnceAtItsLastSettingAfterThatInstantsEvents(t *testing.T) {
	w := NewWorld(0, 1)
	island := w.Island(0)
	var got []string
	timer := func(name string) *Timer {
		return island.Timer(func() { got = append(got, name+island.Now().String()) })
	}
	moved, stopped, prompt := timer("moved@"), timer("stopped@"), timer("prompt@")
	moved.Set(ms)
	moved.Set(9 * ms)
	stopped.Set(2 * ms)
	stopped.Set(Never)
	island.After(5*ms, func() { prompt.Set(0) })
	island.After(5*ms, func() { got = append(got, "event") })
	if w.Run(time.Second, ms); !slices.Equal(got, []string{"event", "prompt@5ms", "moved@9ms"}) {
		t.Errorf("got %v", got)
	}
}

func TestAnEventWithTooLittleNoticeIsRefused(t *testing.T) {
	w := NewWorld(0, 1)
	first, second := w.Island(0), w.Island(1)
	second.After(ms, func() { second.Post(first, 2*ms, Func(func() {})) })
	defer func() {
		if recover() == nil {
			t.Error("it was taken, though its island had run past it")
		}
	}()
	w.Run(time.Second, 5*ms)
}
