package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// split parts the relays that a publisher has sessions on from the rest, and returns the rest. Clients still reach all.
func (r *rivalry) split(publisher int) (far []session.Address) {
	stats := r.encoders[publisher].Stats()
	far = slices.DeleteFunc(slices.Clone(r.addresses), func(a session.Address) bool { return a == stats.Relay || a == stats.Standby })
	r.part(far)
	return far
}

func (r *rivalry) part(far []session.Address) {
	r.did("%v are split from the rest", far)
	for _, relay := range far {
		r.byAddress[relay].side = 1
	}
}

func (r *rivalry) heal() {
	r.did("the split heals")
	for _, relay := range r.relays {
		relay.side = 0
	}
}

func splitStories(t *testing.T, tell func(r *rivalry, seed uint64)) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var faults []string
			if seed%2 == 0 {
				faults = append(faults, "{at: 5s, do: control_down}")
			}
			r := newRivalry(t, seed, 4+int(seed/2%2), faults...)
			r.film(0)
			r.until(8 * time.Second)
			tell(r, seed)
		})
	}
}

// Neither side is cut off, and each has room for its publisher's standby.
func TestAPublisherThatBeginsBeyondASplitHasTheName(t *testing.T) {
	splitStories(t, func(r *rivalry, seed uint64) {
		far := r.split(0)
		r.until(r.world.Now() + time.Duration(1+seed%3*3)*time.Second)
		r.film(1, far[0])
		r.shows(1, 3*time.Second, 12*time.Second)
		r.heal()
		r.shows(1, 0, 6*time.Second)
	})
}

// The first split leaves the two on different relays. In the second their standbys would go back to their own sides.
func TestASplitDoesNotGiveTheEarlierPublisherItsNameBack(t *testing.T) {
	splitStories(t, func(r *rivalry, _ uint64) {
		far := r.split(0)
		r.film(1, far[0])
		r.until(r.world.Now() + 5*time.Second)
		r.heal()
		r.shows(1, 3*time.Second, 6*time.Second)
		r.part(far)
		r.shows(1, 0, 15*time.Second)
	})
}

// confined is the shell of a publisher whose offers do not cross a split.
type confined struct {
	*host
	lost map[session.ID]time.Duration // when each that would have was made
}

func (c confined) Dial(relay session.Address, request session.Request) session.ID {
	if c.sim.byAddress[relay].side == c.side {
		return c.host.Dial(relay, request)
	}
	lost := &end{host: c.host}
	lost.enrol()
	lost.forget()
	c.lost[lost.id] = c.Now()
	return lost.id
}

func (c confined) Stalled(id session.ID) time.Duration {
	if at, ok := c.lost[id]; ok {
		return c.Now() - at
	}
	return c.host.Stalled(id)
}

// The viewers reach both sides, but nothing sends them to look.
func TestASplitIsTheSameWithOrWithoutAPublisherBeyondItAndViewersAreToldSo(t *testing.T) {
	var heard [2][]string
	for twin := range heard {
		r := newRivalry(t, 1, 4)
		r.shells = map[int]session.Shell{}
		for i := range 2 {
			r.hosts[i].side = i
			r.shells[i] = confined{r.hosts[i], map[session.ID]time.Duration{}}
		}
		told := func(when string, want media.Rival) {
			for i, v := range r.clients.viewers {
				if stats := v.Stats(); stats.Rival != want {
					t.Errorf("twin %d, %s: viewer %d is told %+v, not %+v", twin, when, i, stats.Rival, want)
				}
			}
		}
		r.film(0)
		r.until(8 * time.Second)
		told("before the split", media.Rival{})
		far := r.split(0)
		for i, relay := range r.relays {
			if !slices.Contains(far, r.addresses[i]) {
				relay.noteInput(&heard[twin])
			}
		}
		r.until(12 * time.Second)
		if twin == 1 {
			r.film(1, far[0])
		}
		for at := 12 * time.Second; at <= 24*time.Second; at += time.Second {
			r.until(at)
			told("in the split", media.Rival{Unknown: true})
		}
		if twin == 1 && !slices.Contains(far, r.encoders[1].Stats().Relay) {
			t.Fatalf("the later is not sending beyond the split: %+v", r.encoders[1].Stats())
		}
		inSplit := len(heard[twin])
		r.heal()
		r.shows(twin, 5*time.Second, 10*time.Second)
		told("after it", media.Rival{Sending: twin == 1})
		heard[twin] = heard[twin][:inSplit]
	}
	requireSameInput(t, heard)
}

// It knows only a relay that is cut off. It takes a second to get in there, and must then flee to another.
func TestAPublisherThatBeginsOnACutOffRelayIsShownInTime(t *testing.T) {
	for _, seed := range []uint64{42, 58} {
		r := newRivalry(t, seed, 3, `{at: 8s, do: isolate, from: cluster, relay: "camera:first-0", for: 25s}`, "{at: 5s, do: control_down}")
		r.film(0)
		r.until(12 * time.Second)
		r.film(1, r.elsewhere(0))
		r.shows(1, 3*time.Second, 8*time.Second)
	}
}
