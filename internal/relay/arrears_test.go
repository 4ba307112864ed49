package relay

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// film returns the mark if a frame was taken for fresh.
func (p *pair) film(b *bench, e *rival, d, behind time.Duration) (fresh string) {
	for range d / (100 * ms) {
		e.seq++
		clock := media.Timestamp(uint32(e.mark) << 24).Add(time.Duration(b.now) - behind)
		b.Receive(b.now, b.now, e.id, append(wire.Header{PayloadType: 96, SSRC: 1, Seq: e.seq, Marker: true, Timestamp: clock}.Append(nil, session.Extensions{}), 0x10, 0, e.mark))
		track := &b.cameras["cam"].video.Tracks[media.Base]
		if last := track.At(track.Head() - 1); last != nil && b.now.Sub(last.Captured) < media.Deadline {
			fresh = string(e.mark)
		}
		p.shown(100*ms, nil, nil)
	}
	return fresh
}

// late returns an encoder at the first relay that has fallen 3 s behind.
func (p *pair) late() *rival {
	e := p.here.stockFrom("192.0.2.1", 'e')
	p.film(p.here, e, 5*time.Second, 0)
	p.shown(3*time.Second, nil, nil)
	p.film(p.here, e, 5*time.Second, 3*time.Second)
	return e
}

func TestAStockEncodersBacklogOutlivesItsRelay(t *testing.T) {
	for rule, caughtUp := range map[string]bool{"it is still behind": false, "it had caught up, and counts frames": true} {
		p := newPair()
		if e := p.late(); caughtUp {
			p.film(p.here, e, 5*time.Second, 0)
		}
		p.here.Relay = newBench(10).Relay
		p.shown(5*time.Second, nil, nil)
		lost, want := 3*time.Second, ""
		if caughtUp {
			lost, want = 5*time.Second, "e"
		}
		if got := p.film(p.there, p.there.stockFrom("192.0.2.1", 'e'), 10*time.Second, lost); got != want {
			t.Errorf("%s: %q passed for fresh, not %q", rule, got, want)
		}
	}
}

func TestARelayThatHasJustStartedIsToldOfABacklog(t *testing.T) {
	p := newPair()
	e := p.late()
	p.here.Closed(p.here.now, e.id, session.Refusal{})
	p.shown(5*time.Second, nil, nil)
	clear(p.there.ledger)
	again := p.there.stockFrom("192.0.2.1", 'e')
	p.shown(100*ms, nil, nil)
	if p.film(p.there, again, 10*time.Second, 3*time.Second) != "" {
		t.Error("late frames passed for fresh")
	}
}

// asksDirectly does as a relay's shell does.
func (b *bench) asksDirectly(peer *bench, camera string) {
	var said Accounts
	if err := json.Unmarshal(testkit.Must(json.Marshal(peer.Accounts(peer.now, camera))), &said); err != nil {
		panic(err)
	}
	b.TakeAccounts(b.now, said)
}

func TestARelayThatTheBusHasNotToldOfABacklogLearnsOfItFromAPeer(t *testing.T) {
	for rule, tc := range map[string]struct {
		toldOfLess bool
		outrun     time.Duration
		lost       time.Duration // by its timestamps, all told
		want       string
	}{
		"before its video":                       {lost: 3 * time.Second},
		"after it":                               {outrun: 2 * time.Second, lost: 3 * time.Second},
		"after it, and it has kept its queue":    {outrun: 2 * time.Second, lost: 8 * time.Second},
		"the Bus had told of less":               {toldOfLess: true, lost: 8 * time.Second},
		"and its video has come":                 {toldOfLess: true, outrun: 2 * time.Second, lost: 8 * time.Second},
		"it has thrown its queue away":           {want: "e"},
		"and its video has come, and is on time": {outrun: 2 * time.Second, want: "e"},
	} {
		p := newPair()
		p.busDown = !tc.toldOfLess
		e := p.here.stockFrom("192.0.2.1", 'e')
		p.film(p.here, e, 5*time.Second, 0)
		p.shown(100*ms, nil, nil)
		p.film(p.here, e, 3*time.Second, 100*ms)
		p.busDown = true
		p.shown(2900*ms, nil, nil)
		p.film(p.here, e, 5*time.Second, 3*time.Second)
		p.here.Closed(p.here.now, e.id, session.Refusal{})
		p.shown(5*time.Second, nil, nil)
		again := p.there.stockFrom("192.0.2.1", 'e')
		p.film(p.there, again, tc.outrun, tc.lost)
		for range 3 { // which charges it only once
			p.there.asksDirectly(p.here, "cam")
		}
		p.film(p.there, again, min(tc.outrun, media.Deadline), tc.lost) // until what was let in is old
		if got := p.film(p.there, again, 10*time.Second, tc.lost); got != tc.want {
			t.Errorf("%s: %q passed for fresh, not %q", rule, got, tc.want)
		}
		if tc.lost > 0 && p.film(p.there, again, 10*time.Second, 0) == "" {
			t.Errorf("%s: it is dark though it has caught up", rule)
		}
	}
}

func TestRelaysThatAskEachOtherKeepNoDebtAlive(t *testing.T) {
	for rule, paid := range map[string]bool{"one that is paid": true, "one that is a minute old": false} {
		p := newPair()
		p.busDown = true
		e := p.late()
		p.there.asksDirectly(p.here, "")
		wait := rememberFor + 5*time.Second
		if paid {
			p.film(p.here, e, 5*time.Second, 0)
			wait = time.Second
		}
		p.here.Closed(p.here.now, e.id, session.Refusal{})
		for range wait / time.Second {
			for _, way := range [][2]*bench{{p.here, p.there}, {p.there, p.here}} {
				said := way[1].Accounts(way[1].now, "")
				p.shown(500*ms, nil, nil) // on its way
				way[0].TakeAccounts(way[0].now, said)
			}
		}
		for _, b := range []*bench{p.here, p.there} {
			if slices.ContainsFunc(b.ledger.of(b.now, "cam"), func(a account) bool { return len(a.Streams) > 0 }) {
				t.Errorf("%s is still owed", rule)
			}
		}
	}
}

// heldBus keeps what is published.
type heldBus struct {
	session.Bus
	held *[][]byte
}

func (b heldBus) Publish(subject string, message []byte) {
	if subject == rivalsSubject {
		*b.held = append(*b.held, slices.Clone(message))
	}
}

func TestWordOfABacklogThatIsSlowPaysNoneOfIt(t *testing.T) {
	for rule, tc := range map[string]struct{ toldBefore, asks, outrun bool }{
		"earlier word was quick":            {toldBefore: true},
		"an answer is":                      {asks: true},
		"an answer is, but after its video": {asks: true, outrun: true},
	} {
		for behind, want := range map[time.Duration]string{3 * time.Second: "", 0: "e"} {
			p := newPair()
			p.busDown = !tc.toldBefore
			e := p.late()
			var held [][]byte
			bus := p.here.bus
			p.here.bus = heldBus{bus, &held}
			p.film(p.here, e, time.Second, 3*time.Second)
			p.here.Closed(p.here.now, e.id, session.Refusal{})
			p.shown(3*time.Second, nil, nil)
			for _, message := range held {
				p.there.Heard(p.there.now, rivalsSubject, message)
			}
			p.shown(3*time.Second, nil, nil)
			again := p.there.stockFrom("192.0.2.1", 'e')
			if tc.outrun {
				p.film(p.there, again, time.Second, behind)
			}
			if tc.asks {
				p.there.asksDirectly(p.here, "cam")
			}
			p.film(p.there, again, media.Deadline, behind) // until what was let in is old
			if got := p.film(p.there, again, 70*time.Second, behind); got != want {
				t.Errorf("%s, and it is %v behind: %q passed for fresh, not %q", rule, behind, got, want)
			}
		}
	}
}

func TestTheWayBetweenRelaysIsAllowedForOnce(t *testing.T) {
	p := newPair()
	p.late()
	if got := p.there.Creditors(p.there.now); !slices.Equal(got, []session.Address{p.here.config.Address}) {
		t.Errorf("%v are asked how long their word takes", got)
	}
	made := p.here.ledger["cam"][0].at
	for range 10 { // these take no time, so each allowance is too much
		for _, way := range [][2]*bench{{p.there, p.here}, {p.here, p.there}} {
			said := way[1].Accounts(way[1].now, "")
			said.Travelled(150 * ms)
			way[0].TakeAccounts(way[0].now, said)
		}
	}
	if here, there := made.Sub(p.here.ledger["cam"][0].at), made.Sub(p.there.ledger["cam"][0].at); here != 0 || (there-152*ms).Abs() > 2*ms {
		t.Errorf("the account has aged by %v at its maker, and %v at the other", here, there)
	}
}
