package feed_test

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/bwe/beat"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	ms, second  = time.Millisecond, time.Second
	kbps        = units.Kbps
	start       = units.Instant(time.Hour)
	interval    = 33 * ms
	oneWay      = 20 * ms
	freeze      = 200 * ms
	middle, top = media.Layer(1), media.Layer(2)

	videoSSRC, repairSSRC = 1, 2
	parityType            = 98 // which the viewer ignores
)

var rates = [media.MaxLayers]units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps}

func link(capacity units.Bitrate, steps ...netem.Step) netem.Spec {
	return netem.Spec{Lane: netem.Lane{Capacity: capacity, Steps: steps}, Delay: oneWay}
}

// rig is a camera, a feed and a viewer, in steps of a millisecond. It fails the
// test if the feed sends anything late or undecodable, or would spin.
type rig struct {
	*feed.Feed
	feed.Config

	t   testing.TB
	now units.Instant
	due units.Instant
	camera
	viewer
	forward, back lane
	sent          units.Bytes
	numbered      map[string][]byte
	lastVideo     units.Instant // when RTP last left
	keyframes     int           // made because the feed asked
	// framesAreGivenUp lets padding follow part of a frame, so long as no more of that frame comes.
	framesAreGivenUp bool
}

// An option changes how the feed is made.
type option func(*feed.Config)

func steered(c *feed.Config)            { c.Steered = true }
func withoutRTX(c *feed.Config)         { c.Terms.Formats[media.VP8].RTX = 0 }
func withoutTransportCC(c *feed.Config) { c.Terms.Extensions.TransportSeq = 0 }

// fixed leaves the choice of layer to the test.
func fixed(layer *media.Layer) option {
	return func(c *feed.Config) { c.Policy = func(*rand.Rand) feed.Policy { return obedient{layer} } }
}

type obedient struct{ layer *media.Layer }

func (obedient) Report(units.Instant, []path.Sample, *path.Gauge) {}
func (obedient) Stalled(_, _ units.Instant)                       {}
func (obedient) Interrupt(_, _ units.Instant)                     {}
func (obedient) Save() []byte                                     { return nil }
func (obedient) Resume(units.Instant, []byte)                     {}
func (obedient) Describe(*control.Status)                         {}
func (o obedient) Decide(now units.Instant, _ *bwe.View) bwe.Decision {
	return bwe.Decision{Layer: *o.layer, Pace: 10 * units.Mbps, Next: now.Add(10 * ms)}
}

func newRig(t testing.TB, spec netem.Spec, options ...option) *rig {
	pipes := netem.New(spec, start, 1)
	r := &rig{t: t, now: start, forward: lane{pipe: pipes.Forward}, back: lane{pipe: pipes.Reverse}}
	r.held, r.wants, r.numbered = map[int64]wire.Packet{}, map[int64]units.Instant{}, map[string][]byte{}
	r.restart(start, math.MaxUint32-400_000) // timestamps wrap in the first seconds of every test
	c := feed.Config{
		Session: 1, Out: r, Camera: &r.source, Rand: rand.New(rand.NewPCG(1, 1)), Beat: new(beat.Clock), Counts: new(feed.Counts),
		Terms: session.Terms{
			Formats: [media.Codecs]session.Format{{Media: 96, RTX: 97}}, Streams: []session.Stream{{SSRC: videoSSRC, RTX: repairSSRC}},
			Extensions: session.Extensions{TransportSeq: 3},
		},
	}
	for _, apply := range options {
		apply(&c)
	}
	for ; r.now < start.Add(second); r.now = r.now.Add(ms) {
		r.capture(r.now) // so that the layers' rates are known
	}
	r.Config, c.Out = c, rigOut{r}
	r.Feed = feed.New(r.now, c)
	return r
}

// rigOut sends to the rig's Out, which a test may replace at any time.
type rigOut struct{ r *rig }

func (o rigOut) Send(id session.ID, head, body []byte) { o.r.Out.Send(id, head, body) }

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(ms) {
		if r.capture(r.now) {
			r.due = 0
		}
		r.back.deliver(r.now, r.tell)
		for again := 0; r.now >= r.due; again++ {
			if r.due = r.Advance(r.now); again > 2 {
				r.t.Fatalf("%v: the feed keeps asking to be advanced at once", r.now.Sub(start))
			}
		}
		if l := r.Demand().Keyframe; l != media.NoLayer && r.request(r.now, l) {
			r.keyframes++
		}
		r.forward.deliver(r.now, r.receive)
		r.respond()
	}
}

// stall lets time pass for all but the feed.
func (r *rig) stall(d time.Duration) {
	from := r.now
	for ; r.now < from.Add(d); r.now = r.now.Add(ms) {
		r.capture(r.now)
		r.forward.deliver(r.now, r.receive)
		r.respond()
	}
	r.Delayed(from, r.now)
}

// tell hands the feed a datagram from its viewer.
func (r *rig) tell(datagram []byte) {
	r.Receive(r.now, r.now, datagram)
	r.due = 0
}

// Send implements session.Sender.
func (r *rig) Send(_ session.ID, head, body []byte) {
	datagram := slices.Concat(head, body)
	r.sent += units.Bytes(len(datagram)) + session.Overhead
	if !wire.IsRTCP(datagram) {
		r.lastVideo = r.now
	}
	if len(body) > 0 && r.now.Sub(captured(body)) >= media.Deadline {
		r.t.Fatalf("%v: sent a packet %v old", r.now.Sub(start), r.now.Sub(captured(body)))
	}
	if r.Terms.Formats[media.VP8].RTX == 0 && !wire.IsRTCP(datagram) {
		// Other bytes under one sequence number would reuse an SRTP nonce.
		seq := string(datagram[2:4])
		if before, ok := r.numbered[seq]; ok && !slices.Equal(before, datagram) {
			r.t.Fatalf("%v: a repair differs from the packet that it repeats", r.now.Sub(start))
		}
		r.numbered[seq] = datagram
	}
	r.forward.send(r.now, datagram)
}

// camera makes frames of even size, whose payloads say what they are.
type camera struct {
	source  media.Camera
	next    units.Instant
	stamp   func(units.Instant) media.Timestamp
	asked   [media.MaxLayers]units.Instant
	owed    media.LayerSet // keyframes
	stopped media.LayerSet
	slow    media.LayerSet // these have only one frame in slowBy
	ticks   int
	outsize int           // of the next frame, on every layer
	late    time.Duration // how old frames are when they reach the relay
	swollen float64       // the share by which all layers exceed their usual rates
}

// A payload begins with its layer, these flags, and its time of capture.
const first, key, described = 1, 2, 10

func captured(payload []byte) units.Instant {
	return units.Instant(binary.BigEndian.Uint64(payload[2:]))
}

const slowBy = 15

func (c *camera) intervalOf(l media.Layer) time.Duration {
	if c.slow.Has(l) {
		return slowBy * interval
	}
	return interval
}

// restart starts the encoder afresh, with a clock that reads origin.
func (c *camera) restart(now units.Instant, origin media.Timestamp) {
	c.stamp = func(at units.Instant) media.Timestamp { return origin.Add(at.Sub(now)) }
	c.next, c.owed, c.source.Clock = now, 0b111, media.Clock{}
	c.source.Timeline++
	c.source.Clock.Learn(now, origin)
	for l := range c.source.Tracks {
		c.source.Tracks[l].Clear()
	}
}

// request rations keyframes as a relay does.
func (c *camera) request(now units.Instant, l media.Layer) bool {
	if now.Sub(c.asked[l]) < 500*ms {
		return false
	}
	c.asked[l], c.owed = now, c.owed.With(l)
	return true
}

func (c *camera) capture(now units.Instant) bool {
	if now < c.next {
		return false
	}
	c.next = now.Add(interval)
	c.source.Clock.Learn(now, c.stamp(now))
	c.ticks++
	var skipped media.LayerSet
	for l := range media.Layer(media.MaxLayers) {
		if c.slow.Has(l) && c.ticks%slowBy != 0 {
			skipped = skipped.With(l)
			continue
		}
		size, flags := int(rates[l].Times(1+c.swollen).In(interval)), byte(first)
		if c.owed.Has(l) {
			size, flags = 2*size, first|key
		}
		size = max(size, c.outsize)
		packets := (size-1)/wire.MaxPayload + 1
		payload := make([]byte, max(size/packets, described))
		binary.BigEndian.PutUint64(payload[2:], uint64(now.Add(-c.late)))
		for i := 0; i < packets && !c.stopped.Has(l); i++ {
			payload[0], payload[1], flags = byte(l), flags, flags&^first
			c.source.Tracks[l].Append(now, media.Packet{
				Timestamp: c.stamp(now.Add(-c.late)), Captured: now.Add(-c.late), First: i == 0, Last: i == packets-1, Keyframe: flags&key != 0, Payload: payload,
			})
		}
	}
	c.owed, c.outsize = c.owed&skipped, 0
	return true
}

// viewer is a plain receiver that shares no code with the project's own. It
// reports, asks for repairs, and skips to a keyframe when they do not come.
type viewer struct {
	arrivals wire.Recorder
	held     map[int64]wire.Packet
	wants    map[int64]units.Instant // when each hole was found
	seq, end int64
	adrift   bool
	begun    frame
	frames   []frame

	reportsEvery time.Duration // it sends receiver reports, if set

	mute    bool                  // it sends nothing of its own accord
	content bool                  // it asks for nothing, as if parity had mended every loss
	forge   func([]byte) [][]byte // if set, replaces each report
	pongs   []control.Pong
	proof   control.Proof
}

type frame struct {
	layer           media.Layer
	keyframe, whole bool
	stamp           media.Timestamp
	captured, shown units.Instant
}

func (r *rig) receive(datagram []byte) {
	if kind, body, ok := control.Parse(datagram); ok {
		if pong, err := control.ParsePong(body); kind == control.KindPong && err == nil {
			r.pongs = append(r.pongs, pong)
		} else if kind == control.KindProof && json.Unmarshal(body, &r.proof) != nil {
			r.t.Fatalf("a Proof is malformed: %q", body)
		}
		return
	}
	var p wire.Packet
	if err := p.Parse(datagram, r.Terms.Extensions); err != nil || p.SSRC == repairSSRC && r.Terms.Formats[media.VP8].RTX == 0 {
		r.t.Fatalf("a packet is not as agreed: %+v, %v", p.Header, err)
	}
	if p.HasTransportSeq {
		r.arrivals.Record(p.TransportSeq, r.now)
	}
	if p.PayloadType == parityType || p.SSRC == repairSSRC && !p.Unrepair() {
		return
	}
	if n := wire.Unwrap(r.end, p.Seq); n >= r.seq {
		for ; r.end <= n; r.end++ {
			r.wants[r.end] = r.now
		}
		r.held[n] = p
		delete(r.wants, n)
	}
}

func (r *rig) respond() {
	for ; r.seq < r.end; r.seq++ {
		if p, ok := r.held[r.seq]; ok {
			r.decode(p)
		} else if r.now.Sub(r.wants[r.seq]) < 300*ms {
			break
		} else {
			r.adrift, r.begun = true, frame{}
		}
		delete(r.held, r.seq)
		delete(r.wants, r.seq)
	}
	if r.mute || r.now.Sub(start)%(50*ms) != 0 {
		return
	}
	if r.arrivals.Pending() {
		reports := [][]byte{r.arrivals.Append(nil, videoSSRC)}
		if r.forge != nil {
			reports = r.forge(reports[0])
		}
		for _, report := range reports {
			r.back.send(r.now, report)
		}
	}
	if r.reportsEvery != 0 && r.now.Sub(start)%r.reportsEvery == 0 && r.end > 0 {
		r.back.send(r.now, wire.ReceiverReport{SSRC: videoSSRC, HighestSeq: uint32(r.end - 1)}.Append(nil))
	}
	if r.content {
		return
	}
	var holes []uint16
	for n := r.seq; n < r.end; n++ {
		if _, wanted := r.wants[n]; wanted {
			holes = append(holes, uint16(n))
		}
	}
	if len(holes) > 0 {
		r.back.send(r.now, wire.AppendNACK(nil, videoSSRC, holes))
	}
	if r.adrift {
		r.back.send(r.now, wire.AppendPLI(nil, videoSSRC))
	}
}

// decode takes the next packet in sequence. Where none is missing, the stream
// must decode.
func (r *rig) decode(p wire.Packet) {
	if len(p.Payload) == 0 {
		if r.begun.captured != 0 && !r.begun.whole && r.framesAreGivenUp {
			r.begun.layer = media.NoLayer // so only a keyframe will decode
		} else if r.begun.captured != 0 && !r.begun.whole {
			r.t.Fatalf("%v: padding in the middle of a frame", r.now.Sub(start))
		}
		return
	}
	f, last := frame{layer: media.Layer(p.Payload[0]), keyframe: p.Payload[1]&key != 0, stamp: p.Timestamp, captured: captured(p.Payload)}, r.begun
	switch starts := p.Payload[1]&first != 0; {
	case starts && f.keyframe && (last.captured == 0 || f.captured > last.captured && f.stamp.Sub(last.stamp) > 0):
		r.adrift = false
	case r.adrift:
		return
	case starts && last.whole && f.layer == last.layer && f.captured == last.captured.Add(r.intervalOf(f.layer)), !starts && f == last:
	default:
		r.t.Fatalf("%v: %+v does not decode after %+v", r.now.Sub(start), f, last)
	}
	if f.whole = p.Marker; f.whole {
		f.shown = r.now
		r.frames = append(r.frames, f)
	}
	r.begun = f
}

// picture is what the viewer saw for a while.
type picture struct {
	layers []media.Layer // in turn
	frozen time.Duration
}

func (p picture) steadyOn(l media.Layer) bool {
	return p.frozen == 0 && slices.Equal(p.layers, []media.Layer{l})
}

func (r *rig) watch(d time.Duration) (p picture) {
	last := r.now
	note := func(at units.Instant) {
		if at.Sub(last) > freeze {
			p.frozen += at.Sub(last)
		}
		last = at
	}
	r.frames = r.frames[:0]
	r.run(d)
	for _, f := range r.frames {
		note(f.shown)
		p.layers = append(p.layers, f.layer)
	}
	note(r.now)
	p.layers = slices.Compact(p.layers)
	return p
}

// lane is one direction of the link.
type lane struct {
	pipe   *netem.Pipe
	flying []datagram
}

type datagram struct {
	arrives units.Instant
	bytes   []byte
}

func (l *lane) send(now units.Instant, b []byte) {
	if fate := l.pipe.Enter(now, netem.Packet{Size: units.Bytes(len(b)) + session.Overhead}); fate.Verdict == netem.Delivered {
		l.flying = append(l.flying, datagram{fate.Arrives, b})
	}
}

func (l *lane) deliver(now units.Instant, to func([]byte)) {
	for ; len(l.flying) > 0 && l.flying[0].arrives <= now; l.flying = l.flying[1:] {
		to(l.flying[0].bytes)
	}
}
