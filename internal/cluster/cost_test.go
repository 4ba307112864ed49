package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// traffic is what a relay has heard on the Bus.
type traffic struct{ messages, bytes int }

// fleet is a world whose relays each have their share of cameras.
type fleet struct {
	*world
	random  *rand.Rand
	cameras int
}

func newFleet(relays, camerasEach int) *fleet {
	f := &fleet{world: &world{now: units.Instant(time.Hour)}, random: rand.New(rand.NewPCG(1, 1))}
	for i := range relays {
		f.join(session.Address(fmt.Sprintf("https://relay-%d.example.com", i)))
	}
	f.run(time.Second)
	for _, m := range f.members {
		for range camerasEach {
			f.launch(m)
		}
	}
	f.run(3 * f.members[0].Beat())
	return f
}

func (f *fleet) launch(m *member) {
	f.cameras++
	m.Claim(f.now, Claim{Camera: fmt.Sprint("turbine-", f.cameras), Epoch: 1})
}

// churn runs for a time in which each relay swaps one camera for another that often.
func (f *fleet) churn(length, every time.Duration) {
	for range length / gather {
		for _, m := range f.members {
			if f.random.Int64N(int64(every)) < int64(gather) {
				if roster := m.roster(); len(roster) > 0 {
					m.Disclaim(roster[0].Camera)
				}
				f.launch(m)
			}
		}
		f.run(gather)
	}
}

// restart returns a relay's successor, a second after it started.
func (f *fleet) restart() *member {
	last := len(f.members) - 1
	name := f.members[last].self
	f.members = f.members[:last]
	successor := f.join(name)
	f.run(time.Second)
	return successor
}

// cost returns what one relay hears while something happens.
func (f *fleet) cost(happen func()) traffic {
	f.members[0].heard = traffic{}
	happen()
	return f.members[0].heard
}

func TestWhatARelayHearsDoesNotGrowWithTheFleet(t *testing.T) {
	const seconds = 4
	f := newFleet(160, 2)
	if got := f.cost(func() { f.run(5 * time.Second) }).messages / 5; got > 70 {
		t.Errorf("a quiet fleet: heard %d messages a second, want about 64", got)
	}
	if got := f.cost(func() { f.restart() }).messages; got > len(f.members)+10 {
		t.Errorf("another relay's restart: heard %d messages, want its calls and at most a beat of each peer", got)
	}
	f.churn(2*time.Second, time.Second/4) // which spends the burst
	if got := f.cost(func() { f.churn(seconds*time.Second, time.Second/4) }).messages / seconds; got > 150 {
		t.Errorf("cameras coming and going: heard %d messages a second, want about 128", got)
	}
}

func TestNewsThatIsHeldBackGoesWithTheNextBeat(t *testing.T) {
	f := newFleet(160, 2)
	f.churn(2*time.Second, time.Second/4)
	f.launch(f.members[1])
	f.run(f.members[1].Beat() + gather)
	f.members[0].finds(t, fmt.Sprint("turbine-", f.cameras), f.members[1].self, "a beat later")
}

// BenchmarkFleet counts what one relay hears, in fleets with 50 cameras a relay.
func BenchmarkFleet(b *testing.B) {
	for _, relays := range []int{6, 60, 600} {
		b.Run(fmt.Sprint(relays), func(b *testing.B) {
			const seconds = 50 // five beats of the largest
			f := newFleet(relays, 50)
			report := func(name string, t traffic, per float64) {
				b.ReportMetric(float64(t.messages)/per, name+"-msgs")
				b.ReportMetric(float64(t.bytes)/per/1000, name+"-kB")
			}
			report("quiet", f.cost(func() { f.run(seconds * time.Second) }), seconds)
			var newcomer *member
			report("bystander", f.cost(func() { newcomer = f.restart() }), 1)
			report("newcomer", newcomer.heard, 1)
			report("churn", f.cost(func() { f.churn(seconds*time.Second, 2*time.Second) }), seconds)
		})
	}
}

// flicker runs for a time in which one claim of each relay changes that often, as when a camera's first viewer comes or its last goes.
func (f *fleet) flicker(length, every time.Duration) {
	for range length / gather {
		for _, m := range f.members {
			if f.random.Int64N(int64(every)) < int64(gather) {
				claim := m.roster()[0]
				claim.Video.Resting = !claim.Video.Resting
				m.Claim(f.now, claim)
			}
		}
		f.run(gather)
	}
}

func TestAClaimThatChangesCostsALargeFleetNoRoster(t *testing.T) {
	const span = 6 * time.Second
	f := newFleet(70, 30)
	quiet := f.cost(func() { f.run(span) }).bytes
	if busy := f.cost(func() { f.flicker(span, 4*time.Second) }).bytes; busy > quiet*3/2 {
		t.Errorf("a relay hears %d bytes while claims change, and %d while they do not", busy, quiet)
	}
}

func TestALargeFleetRepeatsANewClaimBeforeTheNextRoster(t *testing.T) {
	f := newFleet(70, 1)
	listener, speaker := f.members[0], f.members[1]
	f.run(speaker.nextBeat.Sub(f.now) + gather)
	f.launch(speaker)
	speaker.next.Claims = nil // as if that were lost
	f.run(repeatAfter + 2*gather)
	listener.finds(t, fmt.Sprint("turbine-", f.cameras), speaker.self, "at the repeat")
}

func TestEachCamerasClaimantsAreCounted(t *testing.T) {
	f := newFleet(5, 3)
	for step := range 300 {
		m, camera := f.members[f.random.IntN(len(f.members))], fmt.Sprint("turbine-", f.random.IntN(20))
		switch f.random.IntN(30) {
		case 0:
			f.restart()
		case 1:
			f.members[0].Merge(f.now, f.now, []Record{{Address: m.self, Standing: Removed}})
		case 2, 3, 4, 5, 6, 7, 8, 9, 10, 11:
			m.Claim(f.now, Claim{Camera: camera, Dry: step%4 == 0})
		default:
			m.Disclaim(camera)
		}
		f.run(300 * time.Millisecond)
		want := map[string]int{}
		for _, p := range f.members[0].all {
			for _, claim := range p.claims {
				want[claim.Camera]++
			}
		}
		if got := f.members[0].claimants; !maps.Equal(got, want) {
			t.Fatalf("step %d: they are counted as %v, and are %v", step, got, want)
		}
	}
}

func TestOnlyThePeersThatAreInDoubtAreLookedAtBetweenBeats(t *testing.T) {
	f := newFleet(70, 1)
	m, dead := f.members[0], f.members[1]
	dead.dead = true
	for range 4 * m.Beat() / gather {
		f.run(gather)
		if m.Poll(f.now); len(m.doubted(f.now)) > 1 {
			t.Fatalf("%d peers are looked at, though only one is silent", len(m.doubted(f.now)))
		}
	}
	if got := m.OutOfReach(f.now); !slices.Equal(got, []session.Address{dead.self}) {
		t.Errorf("%v are out of reach, and not %s", got, dead.self)
	}
}
