package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// refusers are 19 peers that have no camera, and no Bus.
type refusers struct {
	*bench
	viewers []session.ID
	offers  int
	asked   map[session.Address]bool // for the first camera

	home      session.Address // if set, they state their cameras, and this one has the first
	questions int
}

func (p *refusers) state(q cluster.Question) {
	a := cluster.Answer{Question: q, OK: p.home != "" && q.Topic == cluster.AboutCameras, Statement: cluster.Statement{Address: q.Peer}}
	if a.OK {
		p.questions++
	}
	if q.Peer == p.home {
		a.Statement.Here = []string{"drone0"}
	}
	p.replies = append(p.replies, func() { p.Answered(p.now, Answer{Answer: a}) })
}

func (p *refusers) Dial(relay session.Address, request session.Request) session.ID {
	id := p.bench.Dial(relay, request)
	if !request.Insist {
		if p.offers++; request.Camera == "drone0" {
			p.asked[relay] = true
		}
		p.replies = append(p.replies, func() { p.Closed(p.now, id, session.Refusal{}) })
	}
	return id
}

// missing returns a relay whose viewers have long waited for so many cameras, as when pages stay open all night.
func missing(cameras int) *refusers { return missingAmong(20, cameras) }

func missingAmong(relays, cameras int) *refusers {
	var fleet []session.Address
	for i := range relays {
		fleet = append(fleet, session.Address(fmt.Sprint("relay", i)))
	}
	p := &refusers{bench: startBench(cameras)}
	p.Relay = New(p.now, Config{Address: fleet[0], Peers: fleet, Capacity: cameras, Ask: p.state, Rand: rand.New(rand.NewPCG(1, 1))}, p, p)
	p.run(time.Second)
	for i := range cameras {
		id, _ := p.offer(session.Request{Role: session.Watch, Camera: fmt.Sprint("drone", i), Steered: true, Insist: true})
		p.viewers = append(p.viewers, id)
	}
	p.wait(45 * time.Second)
	return p
}

// wait counts anew.
func (p *refusers) wait(d time.Duration) {
	p.offers, p.questions, p.asked = 0, 0, map[session.Address]bool{}
	for range d / (500 * ms) {
		for _, id := range p.viewers {
			p.ping(id, 1, p.now)
		}
		p.run(500 * ms)
	}
}

func TestManyMissingCamerasDrawNoFloodOfOffers(t *testing.T) {
	const cameras, most = 200, 750 // offers a second. The slowest sweeps make one for each camera
	p := missing(cameras)
	if p.wait(10 * time.Second); p.offers/10 < cameras || p.offers/10 > most {
		t.Errorf("it makes %d offers a second", p.offers/10)
	}
}

func TestEachMissingCameraIsSoughtEverywhereInTime(t *testing.T) {
	for _, cameras := range []int{20, 26, 30, 200} {
		t.Run(fmt.Sprint(cameras), func(t *testing.T) {
			p := missing(cameras)
			if p.wait(2 * time.Second); cameras == 20 && len(p.asked) < 19 {
				t.Errorf("in 2 s it asked %d peers of 19", len(p.asked))
			}
			for _, p.home = range p.Peers() {
				if p.wait(2 * time.Second); !p.asked[p.home] || p.questions > 6*19 {
					t.Errorf("2 s after it came back on %s, it is pulled from there: %v, after %d questions", p.home, p.asked[p.home], p.questions)
				}
			}
		})
	}
}

func TestASmallClusterIsSweptAsOftenAsALargeOne(t *testing.T) {
	for relays := 2; relays <= 5; relays++ {
		p := missingAmong(relays, 1)
		for range 10 {
			if p.wait(500 * ms); len(p.asked) < relays-1 {
				t.Errorf("in half a second it asked %d peers of %d", len(p.asked), relays-1)
				break
			}
		}
	}
}
