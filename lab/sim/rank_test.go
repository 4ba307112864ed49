package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// rankedShell is the shell of a publisher whose token has a rank.
type rankedShell struct {
	session.Shell
	rank uint32
}

func (s rankedShell) Dial(relay session.Address, request session.Request) session.ID {
	request.Name, request.Rank = fmt.Sprint("rank-", s.rank), s.rank
	return s.Shell.Dial(relay, request)
}

// rankInReverse gives the publisher that begins first the highest rank.
func (r *rivalry) rankInReverse() {
	r.shells = map[int]session.Shell{}
	for i := range 3 {
		r.shells[i] = rankedShell{r.hosts[i], uint32(2 - i)}
	}
}

func TestTheHighestRankKeepsTheNameWhileRelaysFail(t *testing.T) {
	const second, soon = time.Second, 3 * time.Second
	for seed := uint64(1); seed <= *rivalStories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 34))
			var faults []string
			if seed%2 == 0 {
				faults = append(faults, "{at: 5s, do: control_down}")
			}
			for at := 20 * second; at < 60*second; at += 14 * second {
				do := [...]string{"kill", "drain", "pause", "isolate", "isolate, from: cameras", "isolate, from: cluster"}[random.IntN(6)]
				relay := [...]string{"camera:first-0", "camera:first-0", "busiest", "random"}[random.IntN(4)]
				faults = append(faults, fmt.Sprintf("{at: %v, do: %s, relay: %q, for: %dms}", at, do, relay, 250+random.IntN(5750)))
			}
			r := newRivalry(t, seed, 3+random.IntN(3), faults...)
			r.rankInReverse()
			r.film(0)
			r.until(8 * second)
			r.film(1, r.elsewhere(0))
			r.shows(0, 0, 5*second)
			r.film(2)
			r.shows(0, 0, 64*second-r.world.Now())

			r.silence(0, true)
			r.shows(1, soon, 6*second)
			r.silence(0, false)
			r.shows(0, soon+second, 8*second)
		})
	}
}

// Only the publishers carry word across it.
func TestTheHigherRankHasTheNameOnBothSidesOfASplit(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var faults []string
			if seed%2 == 0 {
				faults = append(faults, "{at: 5s, do: control_down}")
			}
			r := newRivalry(t, seed, 4+int(seed/2%2), faults...)
			r.rankInReverse()
			r.film(0)
			r.until(8 * time.Second)
			far := r.split(0)
			r.until(r.world.Now() + time.Duration(1+seed%3*3)*time.Second)
			r.film(1, far[0])
			r.shows(0, 0, 12*time.Second)
			r.heal()
			r.shows(0, 0, 6*time.Second)
		})
	}
}

func TestTheLowestOfThreeRanksCanCarryWordOfTheHighestAcrossASplit(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		r := newRivalry(t, seed, 2)
		r.rankInReverse()
		for i := range 2 {
			r.hosts[i].side = i
			r.shells[i] = rankedShell{confined{r.hosts[i], map[session.ID]time.Duration{}}, uint32(2 - i)}
		}
		r.film(2)
		r.until(8 * time.Second)
		lowest := r.encoders[2].Stats()
		r.part([]session.Address{lowest.Relay})
		r.film(1, lowest.Relay)
		r.until(14 * time.Second)
		r.film(0, lowest.Standby)
		if r.until(20 * time.Second); !r.encoders[1].Stats().Displaced {
			t.Errorf("seed %d: the middle rank has kept the name; the lowest says %+v", seed, r.encoders[2].Stats())
		}
	}
}
