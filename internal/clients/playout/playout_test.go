package playout

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
	// Frame n is captured 30n ms after the start, and is packets 3n to 3n+2.
	frameTime = 30 * ms
	firstSeq  = 65530
	rtt       = 40 * ms
)

var terms = session.Terms{
	Formats:    [media.Codecs]session.Format{media.VP8: {Media: 96, RTX: 97, Parity: 98}},
	Extensions: session.Extensions{TransportSeq: 3},
}

// relay plays the far end of a Session by hand.
type relay struct {
	*Session
	now, due     units.Instant
	origin       media.Timestamp
	keyframes    []int
	ranks        map[int]uint8 // by frame
	transportSeq uint16
	encoder      parity.Encoder

	shown, nacked []int
	shownAt       []time.Duration
	layers        []media.Layer
	plis, reports int
	behindGate    time.Duration // a stall, between the gate and the application
}

func watch(gate *Gate, keyframes ...int) *relay {
	r := &relay{now: start, origin: media.Timestamp(0).Add(-100 * ms), keyframes: keyframes}
	r.Session = New(start, Config{Terms: terms, Out: r, Gate: gate, Deliver: func(_ units.Instant, f media.Frame) bool {
		if r.now = r.now.Add(r.behindGate); !Fresh(r.now, f.Captured, f.Grace) {
			r.behindGate = 0
			return false
		}
		r.shown, r.shownAt = append(r.shown, int(f.Data[1])<<8|int(f.Data[2])), append(r.shownAt, r.now.Sub(start))
		r.layers = append(r.layers, f.Layer)
		return true
	}})
	return r
}

// watching has been told the camera's clock, which it overrates by 20 ms.
func watching(keyframes ...int) *relay {
	r := watch(&Gate{}, keyframes...)
	r.pong()
	return r
}

func (r *relay) Send(_ session.ID, datagram, _ []byte) {
	for kind, packet := range wire.Compound(datagram) {
		switch kind {
		case wire.KindNACK:
			for seq := range wire.NACKed(packet) {
				r.nacked = append(r.nacked, int(int16(seq-firstSeq)))
			}
		case wire.KindPLI:
			r.plis++
		case wire.KindReport:
			r.reports++
		}
	}
}

func (r *relay) advance() { r.due = min(r.Advance(r.now), r.Gate.Advance(r.now)) }

func (r *relay) wait(d time.Duration) {
	end := r.now.Add(d)
	for r.advance(); r.due <= end; r.advance() {
		r.now = r.due
	}
	r.now = end
}

func (r *relay) give(datagram []byte) {
	r.Receive(r.now, r.now, datagram)
	r.wait(0)
}

func (r *relay) pong() {
	r.give(control.Pong{
		Echo: control.StampAt(r.now.Add(-rtt)), Clock: r.origin.Add(r.now.Sub(start) - rtt/2), HasClock: true,
	}.Append(nil))
}

func (r *relay) packet(n int) parity.Packet {
	frame := n / 3
	payload := []byte{0, 1, byte(frame >> 8), byte(frame)}
	if n%3 == 0 {
		if payload[0] = 0x10; slices.Contains(r.keyframes, frame) {
			payload[1] = 0
		}
	}
	return parity.Packet{
		Seq: uint16(firstSeq + n), PayloadType: 96, Marker: n%3 == 2,
		Timestamp: r.origin.Add(time.Duration(frame) * frameTime), Payload: payload,
	}
}

// sendParity covers the packets from first to last.
func (r *relay) sendParity(first, last int) {
	r.encoder.Begin(r.packet(first).Seq)
	for n := first; n <= last; n++ {
		r.encoder.Add(r.packet(n))
	}
	r.give(append(wire.Header{PayloadType: 98, SSRC: 2, Rank: r.ranks[first/3]}.Append(nil, terms.Extensions), r.encoder.Payload()...))
}

func (r *relay) send(repair bool, packets ...int) {
	for _, n := range packets {
		p := r.packet(n)
		r.transportSeq++
		h := wire.Header{PayloadType: 96, SSRC: 1, Seq: p.Seq, Marker: p.Marker, Timestamp: p.Timestamp, TransportSeq: r.transportSeq, Rank: r.ranks[n/3]}
		head := h.Append(nil, terms.Extensions)
		if repair {
			h.PayloadType, h.SSRC = 97, 2
			head = h.AppendRTX(nil, terms.Extensions, h.Seq)
		}
		r.give(append(head, p.Payload...))
	}
}

// play sends the frames from first to last, each at its capture or at once,
// without the lost packets.
func (r *relay) play(first, last int, lost ...int) {
	for n := 3 * first; n < 3*last+3; n++ {
		r.wait(max(0, start.Add(time.Duration(n/3)*frameTime).Sub(r.now)))
		if !slices.Contains(lost, n) {
			r.send(false, n)
		}
	}
}

// seen returns the frames shown, once the one in hand has been let go.
func (r *relay) seen() []int {
	r.Gate.Advance(r.Gate.Advance(r.now))
	return r.shown
}

func frames(first, last int, more ...int) (all []int) {
	for n := first; n <= last; n++ {
		all = append(all, n)
	}
	return append(all, more...)
}

func TestWhatIsShown(t *testing.T) {
	for _, tc := range []struct {
		rule      string
		keyframes []int
		script    func(r *relay)
		shown     []int
		plis      int
	}{
		{"nothing before a keyframe", []int{3}, func(r *relay) { r.play(0, 4) }, frames(3, 4), 0},
		{"reordered and doubled packets, once and in order", []int{0}, func(r *relay) {
			r.wait(frameTime)
			r.send(false, 1, 0, 0, 3, 4, 5, 2, 5)
		}, frames(0, 1), 0},
		{"everything, after a repair", []int{0}, func(r *relay) { r.play(0, 5, 4); r.send(true, 4) }, frames(0, 5), 0},
		{"everything, after a repair of the very first packet", []int{0}, func(r *relay) { r.play(0, 2, 0); r.send(true, 0) }, frames(0, 2), 0},
		{"everything, with parity and no repair", []int{0}, func(r *relay) {
			r.play(0, 0)
			r.sendParity(0, 2)
			r.play(1, 2, 3, 8)
			r.sendParity(3, 8)
			r.sendParity(3, 8)
		}, frames(0, 2), 0},
		{"nothing from a loss until a keyframe", []int{0, 18}, func(r *relay) { r.play(0, 18, 4) }, []int{0, 18}, 1},
		{"a keyframe waits for a repair that is due", []int{0, 2}, func(r *relay) { r.play(0, 3, 4); r.send(true, 4) }, frames(0, 3), 0},
		{"but not into a freeze", []int{0, 2}, func(r *relay) { r.play(0, 6, 4); r.send(true, 4) }, frames(0, 0, 2, 3, 4, 5, 6), 0},
		{"a frame that is surely fresh", []int{0}, func(r *relay) { r.wait(370 * ms); r.play(0, 1) }, frames(0, 1), 0},
		{"none that may be late, nor what depends on it", []int{0}, func(r *relay) { r.wait(381 * ms); r.play(0, 5) }, nil, 1},
		{"none that turned late while it waited for a repair", []int{0}, func(r *relay) {
			r.play(0, 1, 5)
			r.wait(381 * ms)
			r.send(true, 5)
		}, []int{0}, 1},
		{"none that turned late in a stall behind the gate, nor what depends on it", []int{0, 9}, func(r *relay) {
			r.play(0, 2)
			r.behindGate = 380 * ms
			r.play(3, 10)
		}, frames(0, 1, 9, 10), 1},
	} {
		r := watching(tc.keyframes...)
		tc.script(r)
		if r.wait(50 * ms); !slices.Equal(r.seen(), tc.shown) || r.plis != tc.plis {
			t.Errorf("%s: shown %v after %d PLIs, want %v after %d", tc.rule, r.shown, r.plis, tc.shown, tc.plis)
		}
	}
}

func TestFramesWaitForTheClock(t *testing.T) {
	r := watch(&Gate{}, 0)
	if r.play(0, 3); len(r.shown) > 0 {
		t.Fatalf("shown %v, of unknown age", r.shown)
	}
	if r.pong(); !slices.Equal(r.seen(), frames(0, 3)) {
		t.Errorf("shown %v", r.shown)
	}
}

func TestTimeDoesNotGoBackAtAFailover(t *testing.T) {
	old := watching(0)
	old.play(0, 5)
	r := watch(old.Gate, 4, 7)
	r.now = old.now
	if r.play(4, 8); !slices.Equal(r.seen(), frames(7, 8)) {
		t.Errorf("after frame 5, shown %v", r.shown)
	}
}

func TestACameraThatRestartsItsClockIsFollowed(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		r := watching(0, 3, 40)
		r.play(0, 2)
		r.origin = r.origin.Add(jump)
		r.play(3, 10)
		r.pong()
		if r.play(11, 41); !slices.Equal(r.seen(), frames(0, 2, 40, 41)) {
			t.Errorf("after a jump of %v: shown %v", jump, r.shown)
		}
	}
}

func TestALossIsAskedForAtOnceThenOnceARoundTripUntilTooLate(t *testing.T) {
	r := watching(0)
	if r.play(0, 1, 4); !slices.Equal(r.nacked, []int{4}) {
		t.Fatalf("asked for %v", r.nacked)
	}
	if r.play(2, 60); len(r.nacked) != 7 {
		t.Errorf("asked for %v, want every 60 ms for 380", r.nacked)
	}
}

func TestTheLostEndOfTheLastFrameIsAskedFor(t *testing.T) {
	r := watching(0)
	r.play(0, 0, 2)
	if r.wait(tailWait); !slices.Contains(r.nacked, 2) {
		t.Errorf("asked for %v", r.nacked)
	}
}

func TestFeedbackIsThrifty(t *testing.T) {
	r := watching(0)
	r.play(0, 250, 4) // 7.5 s in which no keyframe comes
	if r.plis < 5 || r.plis > 9 || r.reports < 145 || r.reports > 151 {
		t.Errorf("%d PLIs and %d reports", r.plis, r.reports)
	}
	if r.wait(2 * time.Second); r.due != units.Never {
		t.Error("it goes on sending to a silent relay")
	}
}

func BenchmarkPacket(b *testing.B) {
	r := watching()
	r.Out, r.Deliver = discard{}, func(units.Instant, media.Frame) bool { return true }
	payload, datagram := make([]byte, wire.MaxPayload), []byte(nil)
	for n := 0; b.Loop(); n++ {
		const packets = 13
		if payload[0], payload[1] = 0, byte(min(n, 1)); n%packets == 0 {
			payload[0], r.now = 0x10, r.now.Add(frameTime)
			r.Gate.time.Learn(r.now, r.origin.Add(r.now.Sub(start)))
		}
		datagram = append(wire.Header{
			PayloadType: 96, Seq: uint16(n), TransportSeq: uint16(n), Marker: n%packets == packets-1, Timestamp: r.origin.Add(r.now.Sub(start)),
		}.Append(datagram[:0], terms.Extensions), payload...)
		r.Receive(r.now, r.now, datagram)
		r.Advance(r.now)
	}
}

type discard struct{}

func (discard) Send(session.ID, []byte, []byte) {}

func TestAFrameIsLabelledWithTheLayerThatItWasSentOn(t *testing.T) {
	// Frame 3 is the first on layer 1.
	announce := func(r *relay) { r.give(control.Pong{Layer: 1}.Append(nil)) }
	repaired := func(lost ...int) func(*relay) {
		return func(r *relay) { r.play(0, 2, lost...); announce(r); r.play(3, 4); r.send(true, lost...) }
	}
	right := []media.Layer{0, 0, 0, 1, 1}
	for _, tc := range []struct {
		rule   string
		script func(r *relay)
		want   []media.Layer
	}{
		{"with nothing lost", repaired(), right},
		{"when the last frame before the switch is repaired", repaired(8), right},
		{"when all of it is", repaired(6, 7, 8), right},
		{"when it waits behind a repair", repaired(4), right},
		{"when the keyframe is repaired and its first Pong lost", func(r *relay) {
			r.play(0, 3, 11)
			announce(r)
			r.send(true, 11)
			r.play(4, 4)
		}, right},
		{"from the next Pong on, when both were lost", func(r *relay) { r.play(0, 3); announce(r); r.play(4, 4) }, []media.Layer{0, 0, 0, 0, 1}},
	} {
		r := watching(0, 3)
		tc.script(r)
		if r.seen(); !slices.Equal(r.layers, tc.want) {
			t.Errorf("%s: layers %v, want %v", tc.rule, r.layers, tc.want)
		}
	}
}

// The viewer refuses a keyframe that would restart its picture too high, or whose layer it knows that it does not know.
func TestAKeyframeThatEndsAFreezeDoesNotPassForTheLayerBefore(t *testing.T) {
	r := watching(0, 20)
	r.give(control.Pong{Sent: 1, Layer: 0}.Append(nil))
	r.play(0, 2)
	r.play(20, 21) // on layer 1, and all the Pongs that said so were lost
	if r.seen(); r.layers[3] != 1 && !r.Unnamed() {
		t.Errorf("a keyframe of layer 1 passes for layer %d", r.layers[3])
	}
}

func TestReportsAreFewerOnAWayBackThatIsFull(t *testing.T) {
	for sparing, want := range map[bool]int{false: 20, true: 8} {
		r := watching(0)
		r.Sparing = sparing
		for frame := range 33 {
			r.send(false, 3*frame, 3*frame+1, 3*frame+2)
			r.wait(frameTime)
		}
		if r.reports != want {
			t.Errorf("sparing %v: %d reports in a second, want %d", sparing, r.reports, want)
		}
	}
}
