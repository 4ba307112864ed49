package ingest

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	ms, second = time.Millisecond, time.Second
	start      = units.Instant(time.Hour)
	frameTime  = 40 * ms
)

func terms(rids ...string) session.Terms {
	t := session.Terms{
		Formats:    [media.Codecs]session.Format{media.VP8: {Media: 96, RTX: 97}, media.H264: {Media: 102}},
		Extensions: session.Extensions{TransportSeq: 3, RID: 10, RepairedRID: 11, Orientation: 13, SendTime: 2},
	}
	for _, rid := range rids {
		t.Streams = append(t.Streams, session.Stream{RID: rid})
	}
	return t
}

// browser publishes as Chromium does, with Pion's VP8 payloader: streams named
// by RID alone, each with timestamps and sequence numbers that start anywhere.
type browser struct {
	*Session
	t         *testing.T
	camera    *media.Camera
	now, due  units.Instant
	encodings []*encoding

	delay, encoding time.Duration // each way; from capture to sending
	speed           float64       // of its clock
	rotation        media.Rotation
	// It states when packets leave, and forgets those that are reported. Those that would arrive before outUntil wait until then.
	chromium    bool
	outUntil    units.Instant
	repeats     int
	lose        func(n int) bool
	sent        int
	flying      []func()
	flyingUntil []units.Instant

	read     [media.MaxLayers]media.Index
	received [media.MaxLayers][]received
	arrived  map[units.Instant]units.Instant // when each frame did, by its capture
}

type encoding struct {
	rid      string
	ssrc     uint32
	size     int // of a frame
	height   int // that its keyframes state, if any
	origin   media.Timestamp
	seq      uint16
	keyframe bool
	firs     int
	stated   media.Rotation
	vp8      codecs.VP8Payloader
	history  map[uint16]rtp.Packet
}

// received is a frame's first packet, with what its sender wrote in it.
type received struct {
	media.Packet
	rid      byte
	captured units.Instant
}

// publish offers streams named "0", "1" and so on, with frames of those sizes.
func publish(t *testing.T, camera *media.Camera, sizes ...int) *browser {
	b := &browser{t: t, camera: camera, now: start, delay: 30 * ms, encoding: 60 * ms, speed: 1, arrived: map[units.Instant]units.Instant{}}
	random := rand.New(rand.NewPCG(uint64(sizes[0]), 0))
	var rids []string
	for i, size := range sizes {
		rids = append(rids, string(rune('0'+i)))
		b.encodings = append(b.encodings, &encoding{
			rid: rids[i], ssrc: uint32(100 + 2*i), size: size, origin: media.Timestamp(random.Uint32()), seq: 65000,
			keyframe: true, vp8: codecs.VP8Payloader{EnablePictureID: true}, history: map[uint16]rtp.Packet{},
		})
	}
	b.Session = New(start, Config{Terms: terms(rids...), Out: b, Rand: random, Counts: &Counts{}})
	b.Attach(camera)
	return b
}

func (b *browser) later(d time.Duration, f func()) {
	at, _ := slices.BinarySearch(b.flyingUntil, b.now.Add(d)+1)
	b.flying, b.flyingUntil = slices.Insert(b.flying, at, f), slices.Insert(b.flyingUntil, at, b.now.Add(d))
}

func (b *browser) transmit(datagram []byte) {
	if b.sent++; b.lose == nil || !b.lose(b.sent) {
		b.later(max(b.delay, b.outUntil.Sub(b.now)), func() { b.Receive(b.now, b.now, datagram); b.due = 0 })
	}
}

func (b *browser) transmitRTP(p rtp.Packet, ridID uint8, rid string) {
	if _ = p.SetExtension(3, []byte{byte(b.sent >> 8), byte(b.sent)}); b.sent < 2000 {
		_ = p.SetExtension(ridID, []byte(rid))
	}
	if b.chromium {
		sendTime, _ := rtp.NewAbsSendTimeExtension(time.Unix(1e9, int64(float64(b.now.Sub(start))*b.speed))).Marshal()
		_ = p.SetExtension(2, sendTime)
	}
	datagram, _ := p.Marshal()
	b.transmit(datagram)
}

func (b *browser) Send(_ session.ID, datagram, _ []byte) {
	datagram = slices.Clone(datagram)
	var newest []uint16
	for _, st := range b.streams {
		newest = append(newest, st.stranger.seq)
	}
	b.later(b.delay, func() {
		for kind, packet := range wire.Compound(datagram) {
			for i, e := range b.encodings {
				if b.chromium && kind == wire.KindReport {
					delete(e.history, newest[i])
				}
				if wire.MediaSSRC(packet) != e.ssrc {
					continue
				}
				e.keyframe = e.keyframe || kind == wire.KindPLI
				if kind == wire.KindFIR {
					e.firs++
				}
				for seq := range wire.NACKed(packet) {
					if p, ok := e.history[seq]; ok && kind == wire.KindNACK {
						b.repeat(e, p)
					}
				}
			}
		}
	})
}

// repeat sends a packet again, on the repair stream.
func (b *browser) repeat(e *encoding, p rtp.Packet) {
	b.repeats++
	p.PayloadType, p.SSRC, p.Payload = 97, e.ssrc+1, append([]byte{byte(p.SequenceNumber >> 8), byte(p.SequenceNumber)}, p.Payload...)
	b.transmitRTP(p, 11, e.rid)
}

func (b *browser) timeOfDay() uint64 {
	if !b.chromium {
		return 0
	}
	return uint64(b.now.Sub(0).Seconds() * b.speed * (1 << 32))
}

func (b *browser) stamp(e *encoding, at units.Instant) media.Timestamp {
	return e.origin.Add(time.Duration(float64(at.Sub(start)) * b.speed))
}

func (b *browser) encode(e *encoding, captured units.Instant) {
	frame := bytes.Repeat([]byte{1}, max(e.size, 4))
	states := e.keyframe || e.stated != b.rotation // which is all that 3GPP TS 26.114 asks for
	e.stated = b.rotation
	if e.keyframe {
		frame[0], e.keyframe = 0, false
	}
	n := captured.Sub(start) / frameTime
	b.arrived[start.Add(n*frameTime)] = b.now.Add(b.delay)
	copy(frame[1:], []byte{e.rid[0], byte(n >> 8), byte(n)})
	if frame[0] == 0 && e.height > 0 { // the start code takes the place of the low byte of n, which moves behind the size
		frame[10] = frame[3]
		binary.LittleEndian.PutUint16(frame[6:], uint16(e.height*16/9))
		binary.LittleEndian.PutUint16(frame[8:], uint16(e.height))
		copy(frame[3:], vp8StartCode)
	}
	payloads := e.vp8.Payload(1200, frame)
	for i, payload := range payloads {
		e.seq++
		e.history[e.seq] = rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, PayloadType: 96, SSRC: e.ssrc, SequenceNumber: e.seq,
			Timestamp: uint32(b.stamp(e, captured)), Marker: i == len(payloads)-1,
		}}
		if p := e.history[e.seq]; states && p.Marker {
			_ = p.SetExtension(13, []byte{byte(b.rotation)})
			e.history[e.seq] = p
		}
		b.transmitRTP(e.history[e.seq], 10, e.rid)
	}
}

// run returns the frames that each layer got meanwhile.
func (b *browser) run(d time.Duration) [media.MaxLayers][]received {
	b.received = [media.MaxLayers][]received{}
	for end := b.now.Add(d); b.now < end; b.now = b.now.Add(ms) {
		for _, e := range b.encodings {
			if captured := b.now; e.size > 0 && b.now.Sub(start)%frameTime == 0 {
				b.later(b.encoding, func() { b.encode(e, captured) })
			}
			if b.now.Sub(start)%second == 200*ms {
				b.transmit(wire.SenderReport{SSRC: e.ssrc, Timestamp: b.stamp(e, b.now), NTP: b.timeOfDay()}.Append(nil))
			}
		}
		for len(b.flying) > 0 && b.flyingUntil[0] <= b.now {
			f := b.flying[0]
			b.flying, b.flyingUntil = b.flying[1:], b.flyingUntil[1:]
			f()
		}
		if b.now >= b.due {
			b.due = b.Advance(b.now)
		}
		for l := range media.Layer(media.MaxLayers) {
			if b.readTrack(l); b.now.Sub(start)%(300*ms) == 0 && b.Broken(b.now).Has(l) {
				b.RequestKeyframe(l)
			}
		}
	}
	return b.received
}

func (b *browser) readTrack(l media.Layer) {
	for track := &b.camera.Tracks[l]; b.read[l] < track.Head(); b.read[l]++ {
		p := track.At(b.read[l])
		if p == nil || !p.First {
			continue
		}
		low := p.Payload[4]
		if bytes.HasPrefix(p.Payload[4:], []byte(vp8StartCode)) {
			low = p.Payload[11]
		}
		frame := received{*p, p.Payload[2], start.Add(frameTime * (time.Duration(p.Payload[3])<<8 | time.Duration(low)))}
		if n := len(b.received[l]); n > 0 {
			last := b.received[l][n-1]
			if follows := frame.rid == last.rid && frame.captured == last.captured.Add(frameTime); !follows && !frame.Keyframe ||
				frame.rid == last.rid && frame.Timestamp.Sub(last.Timestamp) <= 0 {
				b.t.Fatalf("layer %d: %+v came after %+v", l, frame, last)
			}
		}
		b.received[l] = append(b.received[l], frame)
	}
}

// ranks returns the RID on each layer, once things have had time to settle.
func (b *browser) ranks(settle time.Duration) (rids string) {
	b.run(settle)
	for _, frames := range b.run(second) {
		if len(frames) == int(second/frameTime) {
			rids += string(frames[0].rid)
		} else {
			rids += "-"
		}
	}
	return rids
}

func TestLayersAreRankedByMeasuredRate(t *testing.T) {
	for _, tc := range []struct {
		rule       string
		from, then []int
		want       string
	}{
		{"one stream is the base", []int{9000}, nil, "0--"},
		{"the offer's order does not matter", []int{9000, 1000, 4000}, nil, "120"},
		{"of four, the second best is left out", []int{8000, 6000, 4000, 2000}, nil, "320"},
		{"a late stream takes its place", []int{0, 4000, 9000}, []int{1000, 4000, 9000}, "012"},
		{"one that stops keeps its place", []int{1000, 4000, 9000}, []int{1000, 0, 9000}, "0-2"},
		{"one that starts slowly moves up", []int{1000, 4000, 2000}, []int{1000, 4000, 12000}, "012"},
		{"a near tie changes nothing", []int{1000, 4000, 4400}, []int{1000, 4400, 4000}, "012"},
	} {
		b := publish(t, &media.Camera{}, tc.from...)
		got := b.ranks(1200 * ms)
		if tc.then != nil {
			for i, size := range tc.then {
				b.encodings[i].size = size
			}
			got = b.ranks(6 * second)
		}
		if got != tc.want {
			t.Errorf("%s: layers carry %q, want %q", tc.rule, got, tc.want)
		}
	}
}

func TestLayersShareOneTimelineThatNeverFlattersAFrame(t *testing.T) {
	for _, speed := range []float64{1, 0.9997, 1.0003} {
		b := publish(t, &media.Camera{}, 1000, 4000, 9000)
		b.speed, b.lose = speed, func(n int) bool { return n%53 == 0 }
		b.run(3 * second)
		got := b.run(40 * second)
		for l, frames := range got {
			if len(frames) < 995 {
				t.Fatalf("speed %v: %d frames on layer %d, though every loss was repaired", speed, len(frames), l)
			}
			for _, f := range frames[5 : len(frames)-5] {
				base := got[0][f.captured.Sub(got[0][0].captured)/frameTime]
				if early := f.captured.Sub(f.Captured); early < 0 || early > 50*ms || f.Timestamp.Sub(base.Timestamp).Abs() > 3*ms {
					t.Fatalf("speed %v, layer %d: dated %v early, and stamped %v from the base", speed, l, early, f.Timestamp.Sub(base.Timestamp))
				}
			}
		}
	}
}

func TestAQueueOnTheWayMakesFramesOld(t *testing.T) {
	b := publish(t, &media.Camera{}, 4000)
	b.run(5 * second)
	b.delay = 350 * ms
	for _, f := range b.run(40 * second)[media.Base] {
		if f.Captured.Sub(f.captured) > 0 {
			t.Fatalf("%v after the start, a frame is dated %v late", f.captured.Sub(start), f.Captured.Sub(f.captured))
		}
	}
}

func TestTimestampsThatLeapAreSmoothedOver(t *testing.T) {
	for _, leap := range []time.Duration{time.Hour, -time.Hour} {
		b := publish(t, &media.Camera{}, 4000)
		b.run(3 * second)
		b.later(100*ms, func() { b.encodings[0].origin = b.encodings[0].origin.Add(leap) })
		frames := b.run(4 * second)[media.Base]
		if last := frames[len(frames)-1]; len(frames) != 100 || last.captured.Sub(last.Captured).Abs() > 50*ms {
			t.Errorf("after %v: %d frames, the last dated %v early", leap, len(frames), last.captured.Sub(last.Captured))
		}
	}
}

func TestAnOutageEndsInAKeyframe(t *testing.T) {
	b := publish(t, &media.Camera{}, 4000)
	b.run(2 * second)
	b.lose = func(int) bool { return b.now < start.Add(4*second) }
	clear(b.encodings[0].history)
	b.encodings[0].seq += 3000
	if frames := b.run(4 * second)[media.Base]; len(frames) < 25 || b.Counts.Overflow != 1 {
		t.Errorf("%d frames in the 2 s after it; %+v", len(frames), *b.Counts)
	}
}

// A viewer keeps its bound on a clock that seems to go on, and that bound may be lower than the relay's.
// A plain player, which holds none, has its timestamps carried on by its feed.
func TestASecondPublisherHasATimelineThatNoViewerTakesForTheLast(t *testing.T) {
	var camera media.Camera
	first := publish(t, &camera, 4000)
	before, timeline := first.run(2 * second)[media.Base], camera.Timeline
	next := publish(t, &camera, 5000)
	next.now, next.read = first.now, first.read
	after := next.run(2 * second)[media.Base]
	if step := after[0].Timestamp.Sub(before[len(before)-1].Timestamp); step.Abs() < 2*second || camera.Timeline == timeline {
		t.Errorf("timestamps stepped by %v, from timeline %d to %d", step, timeline, camera.Timeline)
	}
	if wait := after[0].Captured.Sub(before[len(before)-1].Captured); wait <= 0 || wait > second {
		t.Errorf("its first frame was captured %v after the last", wait)
	}
}

type discard struct{}

func (discard) Send(session.ID, []byte, []byte) {}

// Whatever a sender does, the camera keeps the rules that feeds rely on.
func FuzzSession(f *testing.F) {
	video := func(seq uint16, marker bool, payload string) []byte {
		h := wire.Header{PayloadType: 96, SSRC: 1, Seq: seq, Marker: marker, Timestamp: media.Timestamp(seq) * 3000}
		return append(h.Append(nil, session.Extensions{}), payload...)
	}
	seed := bytes.Join([][]byte{
		control.AppendJSON(nil, control.KindLadder, control.Ladder{Serial: 1, Timeline: 1}),
		control.Pong{Echo: control.StampAt(start), Clock: 20000, HasClock: true}.Append(nil),
		video(1, true, "\x10\x00"), video(3, true, "\x10\x01"), video(2, true, "\x10\x01"), video(4, true, ""),
		wire.SenderReport{SSRC: 1}.Append(nil),
	}, []byte("||"))
	f.Add(seed, true)
	f.Add(seed, false)
	f.Fuzz(func(t *testing.T, data []byte, steered bool) {
		var camera media.Camera
		agreed := terms()
		agreed.Streams = []session.Stream{{SSRC: 1, RTX: 2}}
		s := New(start, Config{Terms: agreed, Steered: steered, Out: discard{}, Rand: rand.New(rand.NewPCG(1, 1)), Counts: &Counts{}})
		s.Attach(&camera)
		now, track := start, &camera.Tracks[media.Base]
		for datagram := range bytes.SplitSeq(data, []byte("||")) {
			now = now.Add(25 * ms)
			from := track.Head()
			s.Receive(now, now, datagram)
			if next := s.Advance(now); next <= now {
				t.Fatal("it would spin")
			}
			for i := from; i < track.Head(); i++ {
				p, before := track.At(i), track.At(i-1)
				switch {
				case p == nil || before == nil:
				case p.Captured > now, p.First && p.Timestamp.Sub(before.Timestamp) <= 0 && now.Sub(before.Captured) <= forgotten,
					p.First && !p.Keyframe && !before.Last, !p.First && (before.Last || p.Timestamp != before.Timestamp):
					t.Fatalf("%+v came after %+v", p, before)
				}
			}
		}
	})
}

// GStreamer holds its frames while it connects, and then sends them all at once.
func TestABacklogAtTheStartIsOutlived(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	const backlog = 2 * second
	b.now = b.now.Add(backlog)
	for captured := start; captured < b.now; captured = captured.Add(frameTime) {
		b.encode(b.encodings[0], captured)
	}
	b.run(second)
	if got, want := len(b.run(second)[media.Base]), int(second/frameTime); got != want {
		t.Errorf("%d frames in the second after, want %d", got, want)
	}
}

func TestNoFrameOfABacklogPassesForFresh(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		after, length time.Duration
		speed         float64 // at which it is worked off
	}{
		{"all at once, at the start", 0, 2 * second, 1000},
		{"through a pacer", 0, 2 * second, 2.5},
		{"on an uplink with little to spare", 0, second, 1.2},
		{"after a stall so long that timestamps seem to leap", 2 * second, 5 * second, 2.5},
	} {
		b := publish(t, new(media.Camera), 500)
		e, from := b.encodings[0], start.Add(tc.after)
		b.run(tc.after)
		e.size = 0 // from here on, the test does the encoding
		for captured := from; captured < from.Add(12*second); captured = captured.Add(frameTime) {
			leaves := max(tc.length+time.Duration(float64(captured.Sub(from))/tc.speed), captured.Sub(from)+b.encoding)
			b.later(leaves, func() { b.encode(e, captured) })
		}
		fresh := 0
		for _, f := range b.run(12 * second)[media.Base] {
			if late := f.Captured.Sub(f.captured); late > 0 {
				t.Fatalf("%s: a frame is dated %v after its capture", tc.rule, late)
			}
			if f.captured > from.Add(10*second) {
				fresh++
			}
		}
		if fresh < 45 {
			t.Errorf("%s: only %d frames in the last 2 s", tc.rule, fresh)
		}
	}
}
