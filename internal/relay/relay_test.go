package relay

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// These are the rules of one relay's door. Whole clusters, with video and
// faults, are run by lab/sim and lab/search.

const (
	ms   = time.Millisecond
	bond = control.Bond(77) // that all neighbours give
)

// The relay under test is the camera's first choice.
var (
	order             = placement.Order("cam", []session.Address{"a", "b", "c"})
	self, next, third = order[0], order[1], order[2]
)

var (
	newcomer = session.Request{Role: session.Watch, Camera: "cam", Steered: true}
	insister = session.Request{Role: session.Watch, Camera: "cam", Steered: true, Insist: true}
)

// bench is a relay's shell and Bus.
type bench struct {
	*Relay
	now     units.Instant
	lastID  session.ID
	closed  map[session.ID]bool
	pongs   map[session.ID]control.Pong
	dialled map[session.Address]bool // for a camera
	// Neighbours answer at once, unless they are mute.
	neighbourAt   map[session.ID]session.Address
	mute          map[session.Address]bool
	neighboursSay control.Why
	replies       []func()

	webSocket bool          // carries the next session
	handshake time.Duration // the round trip of the sessions that open
	fillers   int
}

func startBench(capacity int) *bench {
	b := &bench{
		now: units.Instant(time.Hour), closed: map[session.ID]bool{},
		pongs: map[session.ID]control.Pong{}, dialled: map[session.Address]bool{},
		neighbourAt: map[session.ID]session.Address{}, mute: map[session.Address]bool{},
	}
	b.Relay = New(b.now, Config{Address: self, Peers: order, Capacity: capacity, Rand: rand.New(rand.NewPCG(1, 1))}, b, b)
	return b
}

// newBench returns a relay that is ready, and whose peers have room.
func newBench(capacity int) *bench {
	b := startBench(capacity)
	b.hear(next, 100)
	b.hear(third, 100)
	b.run(ms)
	return b
}

func (b *bench) Subscribe(string)                 {}
func (b *bench) Unsubscribe(string)               {}
func (b *bench) Publish(string, []byte)           {}
func (b *bench) Stalled(session.ID) time.Duration { return 0 }
func (b *bench) Close(id session.ID)              { b.closed[id] = true }

func (b *bench) Dial(relay session.Address, request session.Request) session.ID {
	if b.lastID++; request.Insist {
		id := b.lastID
		b.neighbourAt[id] = relay
		b.replies = append(b.replies, func() { b.Opened(b.now, id, session.Terms{}) })
	}
	b.dialled[relay] = b.dialled[relay] || !request.Insist
	return b.lastID
}

func (b *bench) Send(id session.ID, head, _ []byte) {
	switch kind, body, _ := control.Parse(head); {
	case kind == control.KindFiller:
		b.fillers++
	case kind == control.KindPong:
		b.pongs[id], _ = control.ParsePong(body)
	case kind == control.KindPing && b.neighbourAt[id] != "" && !b.mute[b.neighbourAt[id]]:
		ping, _ := control.ParsePing(body)
		pong := control.Pong{Echo: ping.Sent, Epoch: 1, Bond: bond, Why: b.neighboursSay}.Append(nil)
		b.replies = append(b.replies, func() { b.Receive(b.now, b.now, id, pong) })
	}
}

func (b *bench) run(d time.Duration) {
	end := b.now.Add(d)
	for next := b.Advance(b.now); next <= end || len(b.replies) > 0; next = b.Advance(b.now) {
		replies := b.replies
		if b.replies = nil; replies == nil {
			b.now = next
		}
		for _, reply := range replies {
			reply()
		}
	}
	b.now = end
}

func (b *bench) hear(from session.Address, room int, claims ...cluster.Claim) {
	message, _ := json.Marshal(map[string]any{"address": from, "ready": true, "room": room, "roster": true, "claims": claims})
	b.Heard(b.now, cluster.Subject, message)
}

func (b *bench) offer(request session.Request) (session.ID, session.Refusal) {
	b.lastID++
	id := b.lastID
	if refusal := b.Admit(b.now, id, request); refusal != nil {
		return 0, *refusal
	}
	terms := session.Terms{Streams: []session.Stream{{SSRC: 1, RTX: 2}}, Extensions: session.Extensions{TransportSeq: 1}, WebSocket: b.webSocket, RoundTrip: b.handshake}
	terms.Formats[media.VP8] = session.Format{Media: 96, RTX: 97}
	b.Opened(b.now, id, terms)
	return id, session.Refusal{}
}

func (b *bench) ping(id session.ID, epoch control.Epoch, echo units.Instant) control.Pong {
	ping := control.Ping{Sent: 1, Epoch: epoch, Echo: control.StampAt(echo), Lease: 700 * ms}
	b.Receive(b.now, b.now, id, ping.Append(nil))
	return b.pongs[id]
}

// standBy reports whether the relay keeps a standby for a viewer of primary.
func (b *bench) standBy(primary session.Address) (session.ID, bool) {
	id, _ := b.offer(insister)
	b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: primary}))
	return id, id != 0 && !b.closed[id]
}

func TestARelayAnswersNothingUntilItHasCaughtUp(t *testing.T) {
	b := startBench(10)
	b.hear(next, 100)
	b.run(50 * ms)
	if _, no := b.offer(insister); no.Reason != session.Busy || b.Ready() {
		t.Errorf("with one peer unheard: %+v, ready: %v", no, b.Ready())
	}
	b.hear(third, 100)
	if b.run(ms); !b.Ready() {
		t.Error("not ready with all peers heard")
	}
}

func TestWhereAViewerIsSent(t *testing.T) {
	plain := session.Request{Role: session.Watch, Camera: "cam"}
	at := func(claim cluster.Claim, room int) func(*bench) {
		return func(b *bench) { claim.Camera = "cam"; b.hear(third, room, claim) }
	}
	for _, tc := range []struct {
		rule    string
		given   func(*bench)
		request session.Request
		reason  session.Reason
		relay   session.Address // self if it is admitted
	}{
		{"ours may wait for a camera", func(*bench) {}, newcomer, 0, self},
		{"a plain player is told that there is none", func(*bench) {}, plain, session.NoCamera, ""},
		{"to its camera", at(cluster.Claim{}, 100), plain, session.Elsewhere, third},
		{"unless it insists", at(cluster.Claim{}, 100), insister, 0, self},
		{"or that relay is full", at(cluster.Claim{}, 0), newcomer, 0, self},
		{"to where a hot camera spills", at(cluster.Claim{Door: next}, 100), newcomer, session.Elsewhere, next},
		{"away from a relay that drains", func(b *bench) { b.Drain(b.now) }, newcomer, session.Elsewhere, next},
		{"and to where its camera will go", func(b *bench) {
			id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Insist: true})
			b.Opened(b.now, id, session.Terms{})
			b.cameras["cam"].lastHeir, b.cameras["cam"].publishedAt = third, b.now
			b.Drain(b.now)
		}, newcomer, session.Elsewhere, third},
		{"away from one that is short of CPU", func(b *bench) {
			for range 10 {
				b.now = b.now.Add(200 * ms)
				b.Delayed(b.now.Add(-150*ms), b.now)
			}
			b.run(0)
		}, newcomer, session.Elsewhere, next},
	} {
		b := newBench(10)
		tc.given(b)
		id, got := b.offer(tc.request)
		if id != 0 {
			got.Relay = self
		}
		if got.Reason != tc.reason || got.Relay != tc.relay {
			t.Errorf("%s: got %+v, want reason %d and relay %q", tc.rule, got, tc.reason, tc.relay)
		}
	}
}

func TestAViewerIsNotToldOfTroubleFromBeforeItCame(t *testing.T) {
	b := newBench(10)
	standby, _ := b.standBy(next)
	first, _ := b.offer(insister)
	b.ping(first, 1, b.now)
	b.run(time.Second)
	c := b.cameras["cam"]
	if !c.viewerRoute.current() || !c.viewerRoute.Dry {
		t.Fatalf("with no camera, the route is %+v", c.viewerRoute.Route)
	}
	b.Closed(b.now, first, session.Refusal{})
	if b.run(2 * time.Second); b.closed[standby] || c.viewerRoute.current() {
		t.Error("a route that nobody keeps true is still on offer")
	}
}

func TestSeatsAreKeptForAnyOneNeighbour(t *testing.T) {
	b := newBench(5)
	for range 3 {
		b.standBy(next)
		b.standBy(third)
	}
	for i, want := range []session.Reason{0, 0, session.Elsewhere} {
		if _, got := b.offer(newcomer); got.Reason != want {
			t.Errorf("newcomer %d: %+v, want reason %d", i, got, want)
		}
	}
	if _, ok := b.standBy(next); ok {
		t.Error("promised a sixth seat of five")
	}
}

func TestFailoversDoNotExceedTheCapacity(t *testing.T) {
	b := newBench(1)
	first, _ := b.standBy(next)
	second, _ := b.standBy(third)
	b.ping(first, 1, b.now)
	b.ping(second, 1, b.now)
	if b.closed[first] || !b.closed[second] || b.Load().Viewers != 1 {
		t.Errorf("closed %v, with %d viewers", b.closed, b.Load().Viewers)
	}
	if b.run(unseatAfter); b.Load().Viewers != 0 {
		t.Error("a viewer that has fallen silent keeps its seat")
	}
}

func TestALapsedLeaseNeedsALaterEcho(t *testing.T) {
	b := newBench(10)
	id, _ := b.offer(newcomer)
	began := b.now
	b.ping(id, 1, began)
	b.run(699*ms - session.StaleAfter) // what is decided now may be written that much later
	if b.pongs[id].Why == control.NoLease {
		t.Fatal("the lease lapsed early")
	}
	if b.run(10 * ms); b.pongs[id].Why != control.NoLease {
		t.Fatal("the lapse was not announced")
	}
	if b.ping(id, 1, began.Add(650*ms)).Why != control.NoLease {
		t.Error("an echo from before the lapse renewed it, though the viewer may have moved on")
	}
	if b.ping(id, 1, b.now).Why == control.NoLease {
		t.Error("a later echo did not renew it")
	}
	b.ping(id, control.Farewell, b.now)
	if b.ping(id, 2, b.now).Epoch != control.Farewell {
		t.Error("a session came back after its farewell")
	}
}

func TestPeersAreAskedDirectlyOnlyWhenTheBusDoesNotTell(t *testing.T) {
	b := newBench(10)
	b.hear(third, 100, cluster.Claim{Camera: "cam"})
	id, _ := b.offer(insister)
	b.ping(id, 1, b.now)
	if b.run(ms); !b.dialled[third] || b.dialled[next] {
		t.Errorf("with a claim, dialled %v", b.dialled)
	}

	b = newBench(10)
	b.run(time.Minute)
	b.offer(newcomer)
	if b.run(ms); !b.dialled[third] || !b.dialled[next] {
		t.Errorf("with the Bus silent, dialled %v", b.dialled)
	}
}

func TestAViewerCannotMakeARelayDialAStranger(t *testing.T) {
	b := newBench(10)
	id, _ := b.offer(newcomer)
	b.ping(id, 1, b.now)
	b.Drain(b.now)
	b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindHandover, control.Handover{To: "stranger"}))
	b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: "stranger"}))
	b.ping(id, 1, b.now)
	if b.run(100 * ms); b.neighbours["stranger"] != nil {
		t.Error("the cluster's credentials went to an address that a viewer named")
	}
}

func FuzzReceive(f *testing.F) {
	for kind, message := range map[control.Kind]any{
		control.KindStanding: control.Standing{Route: 1, Partner: next, Seeking: true},
		control.KindHandover: control.Handover{Ticket: 1, To: next, Epoch: 2, LeaseMs: 700},
		control.KindRelease:  control.Release{Ticket: 1},
		control.KindNeed:     control.Need{Viewers: 3, Urgent: 7},
		control.KindProof:    control.Proof{Layer: 2},
	} {
		f.Add(control.AppendJSON(nil, kind, message), control.Ping{Epoch: 1}.Append(nil), true)
	}
	f.Fuzz(func(t *testing.T, first, second []byte, drain bool) {
		b := newBench(10)
		var ids []session.ID
		for _, role := range []session.Role{session.Watch, session.Watch, session.Publish, session.Pull} {
			id, _ := b.offer(session.Request{Role: role, Camera: "cam", Steered: true, Insist: true, Layers: 1})
			ids = append(ids, id)
		}
		b.ping(ids[0], 1, b.now)
		if drain {
			b.Drain(b.now)
		}
		for _, datagram := range [][]byte{first, second, first} {
			for _, id := range ids {
				b.Receive(b.now, b.now, id, datagram)
			}
			b.run(150 * ms)
		}
		for _, id := range ids {
			b.Closed(b.now, id, session.Refusal{})
		}
		b.run(10 * time.Second)
		if load := b.Load(); len(b.cameras)+len(b.Relay.drain.arrivals)+b.feeds+load.Viewers+load.Standbys+load.Cameras != 0 {
			t.Errorf("with every session closed, there is left: %+v, %d cameras", load, len(b.cameras))
		}
	})
}

func TestNewcomersAreTurnedAwayBeforeTheLoopIsFull(t *testing.T) {
	admitted := func(busy float64, request session.Request) (n int) {
		b := newBench(100_000)
		for range 30 {
			b.run(100 * ms)
			b.Worked(b.now, session.Work{Loop: busy})
		}
		b.hear(next, 0)
		b.hear(third, 0)
		for ; n < 2000; n++ {
			if _, refusal := b.offer(request); refusal != (session.Refusal{}) {
				break
			}
		}
		return n
	}
	for _, tc := range []struct {
		rule        string
		busy        float64
		request     session.Request
		least, most int
	}{
		{"a relay with its usual share takes a crowd at once", 0.3, newcomer, 600, 900},
		{"it counts those who cost nothing yet", 0.65, newcomer, 50, 200},
		{"a busy one takes no newcomer", 0.8, newcomer, 0, 0},
		{"but still those who have nowhere else", 0.8, insister, 1, 2000},
		{"a full one takes nobody", 0.95, insister, 0, 0},
	} {
		if n := admitted(tc.busy, tc.request); n < tc.least || n > tc.most {
			t.Errorf("%s: it took %d", tc.rule, n)
		}
	}
}

func TestAViewerCountsAtItsFullCostUntilItIsSentThatMuch(t *testing.T) {
	for _, tc := range []struct {
		rate units.Bitrate
		room bool
	}{{300 * units.Kbps, false}, {viewerRate, true}} {
		const viewers = 1000
		b := newBench(100_000)
		b.Worked(b.now, session.Work{})
		for range viewers {
			b.offer(insister)
			b.ping(b.lastID, 1, b.now)
		}
		for range 50 {
			b.now = b.now.Add(100 * ms)
			b.counts.Feeds.Video += viewers * tc.rate.In(100*ms)
			b.Worked(b.now, session.Work{Loop: 0.45})
		}
		if room := b.spare(roomy); room > 0 != tc.room {
			t.Errorf("5 s after they came, with each at %v, there is room for %d", tc.rate, room)
		}
	}
}

// anotherLoop returns a bench for one more loop of the same relay. Nothing waits for Control there.
func (b *bench) anotherLoop() *bench {
	other := *b
	b.config.Post = func(_ int, f func(units.Instant)) { f(b.now) }
	other.Relay = b.AddLoop(Loop{Shell: &other, Rand: b.config.Rand})
	other.lastID = session.ID(other.index) << 32
	return &other
}

func TestLoopsWithTimeToSpareCanRunOutOfCoresBetweenThem(t *testing.T) {
	for _, tc := range []struct {
		rule      string
		cores     float64 // that another loop uses
		newcomers int     // whom it has
		room      bool
	}{
		{"half of the cores are in use", 3, 0, true},
		{"nearly all are", 6, 0, false},
		{"or will be, once the others' newcomers have climbed", 3, 2000, false},
	} {
		b := newBench(100_000)
		b.config.Cores = 8
		other, _ := b.anotherLoop(), b.anotherLoop()
		other.seated = tc.newcomers
		for range 30 {
			b.run(100 * ms)
			b.Worked(b.now, session.Work{Loop: 0.4, Cores: 1})
			other.Worked(b.now, session.Work{Cores: tc.cores})
		}
		if _, refusal := b.offer(newcomer); refusal.Reason != session.Busy != tc.room {
			t.Errorf("%s: a newcomer is told %+v", tc.rule, refusal)
		}
	}
}

func TestAMomentOfEaseLetsNoCrowdIn(t *testing.T) {
	b := newBench(100_000)
	work := func(d time.Duration, share float64) {
		for range d / (100 * ms) {
			b.now = b.now.Add(100 * ms)
			b.Worked(b.now, session.Work{Loop: share})
		}
	}
	work(2*time.Minute, roomy.loop)
	if work(4*time.Second, 0.55); b.spare(roomy) > 70 {
		t.Errorf("after 4 s there is room for %d", b.spare(roomy))
	}
	if work(time.Minute, 0.55); b.spare(roomy) < 300 {
		t.Errorf("after a minute there is room for only %d", b.spare(roomy))
	}
}
