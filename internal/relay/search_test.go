package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// heardFleet is refusers whose beats come, but for those of the unheard.
type heardFleet struct {
	*refusers
	unheard session.Address
	claims  map[session.Address][]cluster.Claim
}

// losing returns a relay whose viewers have just lost so many cameras.
func losing(relays, cameras int) *heardFleet {
	var fleet []session.Address
	for i := range relays {
		fleet = append(fleet, session.Address(fmt.Sprint("relay", i)))
	}
	p := &refusers{bench: startBench(cameras)}
	p.Relay = New(p.now, Config{Address: fleet[0], Peers: fleet, Capacity: cameras, Ask: p.state, Rand: rand.New(rand.NewPCG(1, 1))}, p, p)
	f := &heardFleet{refusers: p, claims: map[session.Address][]cluster.Claim{}}
	f.listen(time.Second, nil)
	for i := range cameras {
		id, _ := p.offer(session.Request{Role: session.Watch, Camera: fmt.Sprint("drone", i), Steered: true, Insist: true})
		p.viewers = append(p.viewers, id)
	}
	return f
}

// listen is wait, with a beat from each peer and a call of each, if set, every half second.
func (f *heardFleet) listen(d time.Duration, each func()) {
	offers, questions, asked := 0, 0, map[session.Address]bool{}
	for range d / (500 * ms) {
		for _, peer := range without(f.Peers(), f.unheard) {
			f.hear(peer, 100, f.claims[peer]...)
		}
		if each != nil {
			each()
		}
		f.wait(500 * ms)
		offers, questions = offers+f.offers, questions+f.questions
		for relay := range f.asked {
			asked[relay] = true
		}
	}
	f.offers, f.questions, f.asked = offers, questions, asked
}

func TestAClusterThatIsHeardMakesFewGuessesHoweverManyCamerasAreMissing(t *testing.T) {
	const cameras, seconds, most = 100, 20, 400 // offers a second, if every relay made as many
	for _, relays := range []int{3, 20, 159} {
		f := losing(relays, cameras)
		if f.listen(seconds*time.Second, nil); f.offers*relays/seconds > most {
			t.Errorf("each of %d relays makes %d offers in %d s", relays, f.offers, seconds)
		}
		home := f.Peers()[1]
		f.claims[home] = []cluster.Claim{{Camera: "drone0"}}
		if f.listen(500*ms, nil); !f.asked[home] {
			t.Errorf("among %d relays, a camera that is claimed again is not pulled at once", relays)
		}
	}
}

// In a large cluster under load, some peer is always answering again after a silence.
func TestPeersThatAnswerLateDrawNoRollCallsAndNoSweeps(t *testing.T) {
	f := losing(159, 100)
	f.home = f.Peers()[0]
	f.listen(10*time.Second, nil)
	if f.listen(10*time.Second, func() { f.reach.regained = f.now }); f.questions > 0 || f.offers > 30 {
		t.Errorf("in 10 s it asked %d questions and made %d offers", f.questions, f.offers)
	}
}

func TestOneOfManyMissingCamerasIsFoundOnAnUnheardPeerByAskingOnlyThat(t *testing.T) {
	for _, relays := range []int{20, 159} {
		f := losing(relays, 100)
		f.unheard = f.Peers()[7]
		f.listen(15*time.Second, nil)
		if unheard := f.cluster.Unheard(f.now); !slices.Equal(unheard, []session.Address{f.unheard}) {
			t.Fatalf("the peers that are unheard are %v", unheard)
		}
		f.home = f.unheard
		if f.listen(2500*ms, nil); !f.asked[f.home] || f.questions > 8 || f.offers > 40 {
			t.Errorf("among %d relays it is pulled: %v, after %d questions and %d offers", relays, f.asked[f.home], f.questions, f.offers)
		}
	}
}

// takers is a shell whose peers take every pull, as those of another region than the camera's do.
type takers struct{ *refusers }

func (p takers) Dial(relay session.Address, request session.Request) session.ID {
	return p.bench.Dial(relay, request)
}

func TestASearchGathersOnlySoManyPulls(t *testing.T) {
	f := losing(20, 1)
	f.shell = takers{f.refusers}
	c := f.cameras["drone0"]
	f.listen(time.Minute, func() {
		for _, u := range c.upstreams {
			u.deadline = f.now.Add(time.Minute)
		}
	})
	if len(c.upstreams) > mostTried {
		t.Errorf("one missing camera has %d pulls", len(c.upstreams))
	}
}

func TestViewersOfManySilentCamerasAreNotSentToLookForThem(t *testing.T) {
	for _, tc := range []struct {
		rule        string
		dry, adrift bool
	}{
		{"its relay says that it is silent", true, false},
		{"its relay says that it sends, and answers no pull", false, true},
	} {
		f := losing(20, 100)
		f.claims[f.Peers()[1]] = []cluster.Claim{{Camera: "drone0", Dry: tc.dry}}
		f.listen(3*time.Second, nil)
		if route := f.cameras["drone0"].viewerRoute; !route.Dry || route.Adrift != tc.adrift {
			t.Errorf("%s: the route is %+v", tc.rule, route.Route)
		}
	}
}

// A relay whose first loop is two seconds late hears no beat either.
func TestALargeClusterWithNoBusIsCanvassedLessOften(t *testing.T) {
	p := missingAmong(159, 100)
	p.home = p.Peers()[100]
	if p.wait(2500 * ms); !p.asked[p.home] || p.questions > 2*158 {
		t.Errorf("in 2.5 s it is pulled: %v, after %d questions", p.asked[p.home], p.questions)
	}
}
