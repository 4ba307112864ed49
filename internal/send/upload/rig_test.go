package upload_test

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay/ingest"
	"github.com/steadycast/steadycast/internal/send/upload"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

const (
	ms, second = time.Millisecond, time.Second
	kbps       = units.Kbps
	top        = media.Layer(2)
	all        = media.LayerSet(0b111)
	start      = units.Instant(time.Hour)
	freeze     = 200 * ms
)

var terms = session.Terms{
	Formats:    [media.Codecs]session.Format{media.VP8: {Media: 96, RTX: 97, Parity: 98}},
	Streams:    []session.Stream{{SSRC: 10, RTX: 11}, {SSRC: 20, RTX: 21}, {SSRC: 30, RTX: 31}},
	Extensions: session.Extensions{TransportSeq: 3},
}

// rig is a publisher and some relays, joined by emulated links, in steps of a
// millisecond. It fails the test if any relay's track breaks its rules.
type rig struct {
	t       *testing.T
	now     units.Instant
	random  *rand.Rand
	spec    scenario.Camera
	encoder *synthetic.Camera
	source  *upload.Source
	made    map[frameID]madeFrame
	askedAt [media.MaxLayers]units.Instant
	asked   int // keyframes
	// If set, these say when a frame is too large for any sender to avoid a gap.
	capacity units.Bitrate
	interval time.Duration

	hops   []*hop
	relays []*relay
	// carried is each change in the number of layers sent.
	carried []change
}

type frameID struct {
	layer media.Layer
	stamp media.Timestamp
}

type madeFrame struct {
	at       units.Instant
	digest   uint32
	previous media.Timestamp
}

type change struct {
	at     time.Duration
	layers int
}

func (c change) String() string { return fmt.Sprintf("%d at %.1fs", c.layers, c.at.Seconds()) }

func camera() scenario.Camera {
	return scenario.Camera{
		Layers: []units.Bitrate{300 * kbps, 1200 * kbps, 3500 * kbps}, FPS: 30, FrameSpread: 0.15,
		KeyframeRatio: 4, KeyframeEvery: 10 * second, KeyframesOnRequest: true,
	}
}

func link(capacity units.Bitrate, delay time.Duration, steps ...netem.Step) netem.Spec {
	return netem.Spec{Lane: netem.Lane{Capacity: capacity, Steps: steps}, Delay: delay}
}

func newRig(t *testing.T, seed uint64, spec scenario.Camera) *rig {
	r := &rig{t: t, now: start, random: rand.New(rand.NewPCG(seed, 0))}
	r.restartEncoder(spec)
	return r
}

func (r *rig) restartEncoder(spec scenario.Camera) {
	spec.Seed = r.random.Uint64()
	r.spec = spec
	r.encoder, r.source = synthetic.New(&spec), upload.NewSource(media.VP8, r.random)
	r.encoder.Advance(r.elapsed(), func(synthetic.Frame) {})
	if r.made == nil {
		r.made = map[frameID]madeFrame{}
	}
}

func (r *rig) elapsed() time.Duration { return r.now.Sub(start) }

func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(ms) {
		r.encoder.Advance(r.elapsed(), r.write)
		for _, h := range r.hops {
			h.step()
		}
		for _, relay := range r.relays {
			relay.read()
		}
		if n := len(r.carried); n == 0 || r.carried[n-1].layers != r.source.Carried() {
			r.carried = append(r.carried, change{r.elapsed(), r.source.Carried()})
		}
	}
}

func (r *rig) write(f synthetic.Frame) {
	f.Captured = start.Add(f.At)
	newest := frameID{layer: f.Layer - media.MaxLayers - 1} // a place to keep each layer's last stamp
	r.made[frameID{f.Layer, f.Timestamp}] = madeFrame{f.Captured, crc32.ChecksumIEEE(f.Data), r.made[newest].previous}
	r.made[newest] = madeFrame{previous: f.Timestamp}
	r.source.Write(r.now, f.Frame)
	for _, h := range r.hops {
		h.senderDue = 0
	}
}

// requestKeyframes rations as a publisher does.
func (r *rig) requestKeyframes(layers media.LayerSet) {
	for l := range media.Layer(media.MaxLayers) {
		if layers.Has(l) && r.now.Sub(r.askedAt[l]) >= 500*ms {
			r.askedAt[l] = r.now
			r.asked++
			r.encoder.RequestKeyframe(l)
		}
	}
}

// relay is a camera, and a reader of each of its tracks.
type relay struct {
	*rig
	media.Camera
	readers [media.MaxLayers]reader
}

type reader struct {
	next   media.Index
	frame  []byte
	last   media.Timestamp
	lastAt units.Instant
	whole  bool
	adrift bool
	record
}

// record is how a layer has been arriving.
type record struct {
	frames, skips int
	frozen        time.Duration
	oldest        time.Duration // the true age of a frame on arrival
	doubt         time.Duration // by how much its age was overstated
}

func (r *rig) newRelay() *relay {
	r.relays = append(r.relays, &relay{rig: r})
	return r.relays[len(r.relays)-1]
}

// watch runs the rig, and returns how each layer arrived meanwhile.
func (r *relay) watch(d time.Duration) (records [media.MaxLayers]record) {
	for l := range r.readers {
		r.readers[l].record, r.readers[l].lastAt = record{}, r.now
	}
	r.run(d)
	for l := range r.readers {
		r.readers[l].noteGap(r.now, freeze)
		records[l] = r.readers[l].record
	}
	return records
}

// leastGap is what docs/reference/promises.md allows before a frame of that size.
func (r *rig) leastGap(size int) time.Duration {
	if r.capacity == 0 {
		return 0
	}
	return r.interval + r.capacity.TimeFor(units.Bytes(size)*105/100) + 20*ms
}

func (v *reader) noteGap(now units.Instant, limit time.Duration) {
	if gap := now.Sub(v.lastAt); gap > limit {
		v.frozen += gap
	}
	v.lastAt = now
}

func (r *relay) read() {
	for l := range media.Layer(media.MaxLayers) {
		for v := &r.readers[l]; v.next < r.Tracks[l].Head(); v.next++ {
			// A track drops what is past the deadline, read or not.
			p := r.Tracks[l].At(v.next)
			if v.adrift = p == nil || v.adrift && !(p.First && p.Keyframe); !v.adrift {
				r.check(l, v, p)
			}
		}
	}
}

func (r *relay) check(l media.Layer, v *reader, p *media.Packet) {
	made := r.made[frameID{l, p.Timestamp}]
	if p.First {
		if follows := v.whole && made.previous == v.last; !follows && !p.Keyframe {
			r.t.Fatalf("%v: layer %d went on after a gap without a keyframe", r.elapsed(), l)
		} else if !follows && v.last != 0 {
			v.skips++
		}
		if v.last != 0 && made.at <= r.made[frameID{l, v.last}].at {
			r.t.Fatalf("%v: layer %d went back in time", r.elapsed(), l)
		}
		v.frame = v.frame[:0]
	}
	if p.Captured > made.at {
		r.t.Fatalf("%v: a frame was dated %v after its capture", r.elapsed(), p.Captured.Sub(made.at))
	}
	v.frame, _ = codec.Join(v.frame, media.VP8, p.Payload)
	if v.last, v.whole = p.Timestamp, p.Last; !p.Last {
		return
	}
	if crc32.ChecksumIEEE(v.frame) != made.digest {
		r.t.Fatalf("%v: a frame of layer %d is not what the camera made", r.elapsed(), l)
	}
	v.frames++
	v.oldest, v.doubt = max(v.oldest, r.now.Sub(made.at)), max(v.doubt, made.at.Sub(p.Captured))
	if r.now.Sub(p.Captured) < media.Deadline {
		v.noteGap(r.now, max(freeze, r.leastGap(len(v.frame))))
	}
}

// hop is one session, with both of its ends.
type hop struct {
	*rig
	sender              *upload.Sender
	ingest              *ingest.Session
	counts              ingest.Counts
	forward, back       lane
	senderDue, inputDue units.Instant
	pliAt               [media.MaxLayers]units.Instant
	forge               func(datagram []byte) []byte // if set, changes what the sender is told
}

func (r *rig) newHop(spec netem.Spec, to *relay, sender func(upload.Config) *upload.Sender) *hop {
	pipes := netem.New(spec, start, r.random.Uint64())
	h := &hop{rig: r, forward: lane{rig: r, pipe: pipes.Forward}, back: lane{rig: r, pipe: pipes.Reverse}}
	h.sender = sender(upload.Config{Terms: terms, Out: &h.forward})
	h.ingest = ingest.New(r.now, ingest.Config{Terms: terms, Steered: true, Out: &h.back, Counts: &h.counts})
	h.ingest.Attach(&to.Camera)
	r.hops = append(r.hops, h)
	return h
}

func (r *rig) publish(spec netem.Spec, to *relay) *hop {
	return r.newHop(spec, to, func(c upload.Config) *upload.Sender { return upload.Publish(c, r.source) })
}

func (r *rig) pull(spec netem.Spec, from, to *relay, layers media.LayerSet) *hop {
	h := r.newHop(spec, to, func(c upload.Config) *upload.Sender { return upload.Serve(c, &from.Camera) })
	h.want(layers)
	return h
}

func (h *hop) want(layers media.LayerSet) {
	h.ingest.Want(h.now, layers)
	h.inputDue = 0
}

func (h *hop) close() { h.hops = slices.DeleteFunc(h.hops, func(o *hop) bool { return o == h }) }

// step advances each end only when it asked to be, so a forgotten timer shows.
func (h *hop) step() {
	h.back.deliver(func(_ units.Instant, b []byte) {
		if h.forge != nil {
			b = h.forge(b)
		}
		h.sender.Receive(h.now, b)
		h.senderDue = 0
	})
	if h.now >= h.senderDue {
		h.senderDue = h.sender.Advance(h.now)
	}
	h.forward.deliver(func(at units.Instant, b []byte) { h.ingest.Receive(h.now, at, b); h.inputDue = 0 })
	if h.now >= h.inputDue {
		h.inputDue = h.ingest.Advance(h.now)
	}
	if h.senderDue <= h.now || h.inputDue <= h.now {
		h.t.Fatalf("%v: an end asked to be advanced at once, and would spin", h.elapsed())
	}
	if h.ingest.Grown() != 0 {
		for _, other := range h.hops {
			other.senderDue = 0
		}
	}
	for l := range media.Layer(media.MaxLayers) {
		if h.ingest.Broken(h.now).Has(l) && h.now >= h.pliAt[l] {
			h.ingest.RequestKeyframe(l)
			h.pliAt[l] = h.now.Add(300 * ms)
		}
	}
	h.requestKeyframes(h.sender.Keyframes())
}

// lane is one direction of a hop.
type lane struct {
	*rig
	pipe    *netem.Pipe
	flying  []datagram
	bytes   units.Bytes
	padding units.Bytes
}

type datagram struct {
	arrives units.Instant
	bytes   []byte
}

func (l *lane) Send(_ session.ID, head, body []byte) {
	b := slices.Concat(head, body)
	size := units.Bytes(len(b)) + session.Overhead
	if l.bytes += size; bytes.HasPrefix(b, []byte{0xb0, 97}) {
		l.padding += size
	}
	if fate := l.pipe.Enter(l.now, netem.Packet{Size: size}); fate.Verdict == netem.Delivered {
		at := len(l.flying)
		for at > 0 && l.flying[at-1].arrives > fate.Arrives {
			at--
		}
		if l.flying = slices.Insert(l.flying, at, datagram{fate.Arrives, b}); fate.Twice {
			l.flying = slices.Insert(l.flying, at, datagram{fate.Arrives, b})
		}
	}
}

func (l *lane) deliver(to func(arrived units.Instant, b []byte)) {
	for ; len(l.flying) > 0 && l.flying[0].arrives <= l.now; l.flying = l.flying[1:] {
		to(l.flying[0].arrives, l.flying[0].bytes)
	}
}

// publishing returns a relay to which a camera has just begun to publish.
func publishing(t *testing.T, seed uint64, spec scenario.Camera, uplink netem.Spec) (*relay, *hop) {
	r := newRig(t, seed, spec)
	relay := r.newRelay()
	h := r.publish(uplink, relay)
	h.sender.Start(r.now, 1)
	return relay, h
}
