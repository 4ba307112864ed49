package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

var (
	encoder = session.Request{Role: session.Publish, Camera: "cam", Steered: true, Insist: true}
	puller  = session.Request{Role: session.Pull, Camera: "cam", Steered: true}

	// allLost is a report that 2,048 packets were lost.
	allLost = []byte{0x8f, 205, 0, 5, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 8, 0, 0, 0, 0, 0, 8, 0, 0, 0}
)

// nackOf asks for so many packets, from the first.
func nackOf(n uint16) []byte {
	var seqs []uint16
	for seq := range n {
		seqs = append(seqs, seq)
	}
	return wire.AppendNACK(nil, 1, seqs)
}

// readOf sends ten copies of a datagram each millisecond for ten seconds, and returns how many were read a second.
func (b *bench) readOf(id session.ID, datagram []byte) int64 {
	const seconds, each = 10, 10
	before := b.counts.Excess
	for range seconds * 1000 {
		for range each {
			b.Receive(b.now, b.now, id, datagram)
		}
		b.run(ms)
	}
	return (seconds*1000*each - (b.counts.Excess - before)) / seconds
}

func TestWhatIsParsedForASessionIsBounded(t *testing.T) {
	const mostMessages, mostItems = 2500, 1_000_000 // a second, with the burst
	ping := control.Ping{Sent: 1}.Append(nil)
	standing := control.AppendJSON(nil, control.KindStanding, make([]int, 900))
	for who, request := range map[string]session.Request{
		"a viewer": insister, "a plain player": {Role: session.Watch, Camera: "cam", Insist: true}, "a publisher": encoder, "a pull": puller,
	} {
		for _, flood := range []struct {
			of              string
			datagram        []byte
			messages, items int64
		}{
			{"reports, 83 to a datagram", bytes.Repeat(allLost, 83), 83, 83 * 2048},
			{"reports, one to a datagram", allLost, 1, 2048},
			{"NACKs", nackOf(8000), 1, 8000},
			{"requests for a keyframe", bytes.Repeat(wire.AppendPLI(nil, 1), 160), 160, 0},
			{"Pings", ping, 1, 0},
			{"Pings, 40 to a datagram", bytes.Repeat(ping, 40), 40, 0},
			{"long control messages", standing, 1, 1800},
			{"long control messages that claim to be short", slices.Concat(standing[:2], []byte{0, 2}, standing[4:]), 1, 1800},
		} {
			b := newBench(10)
			b.offer(encoder)
			b.hear(third, 100, cluster.Claim{Camera: "cam"})
			id, no := b.offer(request)
			if id == 0 {
				t.Fatalf("%s was refused: %+v", who, no)
			}
			if read := b.readOf(id, flood.datagram); read == 0 || read*flood.messages > mostMessages || read*flood.items > mostItems {
				t.Errorf("%s flooded %s, and %d datagrams were read a second", who, flood.of, read)
			}
		}
	}
}

func TestACamerasPacketsAreBounded(t *testing.T) {
	b := newBench(10)
	id, _ := b.offer(encoder)
	packet := append(wire.Header{PayloadType: 96, SSRC: 1}.Append(nil, session.Extensions{}), 0x10, 0)
	if read := b.readOf(id, packet); read != 10_000 {
		t.Errorf("of 10,000 packets a second, %d were read", read)
	}
	before := b.counts.Ingest.Packets
	for range 100_000 {
		b.Receive(b.now, b.now, id, packet)
	}
	if read := b.counts.Ingest.Packets - before; read > 10_001 {
		t.Errorf("%d were read at once", read)
	}
}

func TestACameraPaysForTheNumbersThatItSkips(t *testing.T) {
	const seconds = 10
	for _, tc := range []struct{ each, step, least, most int64 }{{5, 2, 5000, 5000}, {10, 2000, 50, 200}} { // half lost is no fault
		b := newBench(10)
		id, _ := b.offer(encoder)
		for n := range seconds * 1000 * tc.each {
			b.Receive(b.now, b.now, id, append(wire.Header{PayloadType: 96, SSRC: 1, Seq: uint16(b.counts.Ingest.Packets * tc.step)}.Append(nil, session.Extensions{}), 0x10, 0))
			if n%tc.each == 0 {
				b.run(ms)
			}
		}
		if read := b.counts.Ingest.Packets / seconds; read < tc.least || read > tc.most {
			t.Errorf("in steps of %d, %d packets were read a second", tc.step, read)
		}
	}
}

func TestAPullDrawsBoundedRepeats(t *testing.T) {
	const held, seconds = 200, 10
	want := func(serial uint32, layers media.LayerSet) []byte {
		return control.AppendJSON(nil, control.KindWant, control.Want{Serial: serial, Layers: layers, Held: [media.MaxLayers]*media.Timestamp{new(media.Timestamp(0))}})
	}
	for by, ask := range map[string]func(n uint32) [][]byte{
		"NACKs":             func(uint32) [][]byte { return [][]byte{nackOf(held)} },
		"starting it again": func(n uint32) [][]byte { return [][]byte{want(2*n+2, 0), want(2*n+3, 1)} },
	} {
		b := newBench(10)
		b.offer(encoder)
		id, _ := b.offer(puller)
		for n := range media.Timestamp(held) { // packets that never grow old
			b.cameras["cam"].video.Tracks[0].Append(b.now, media.Packet{Timestamp: n, Captured: b.now.Add(time.Hour), First: true, Last: true, Keyframe: n == 0, Payload: []byte{0}})
		}
		b.Receive(b.now, b.now, id, want(1, 1))
		sender := b.cameras["cam"].downstreams[0].sender
		for n := range uint32(seconds * 1000) {
			for _, datagram := range ask(n) {
				b.Receive(b.now, b.now, id, datagram)
			}
			b.run(ms)
		}
		if sent := sender.Packets() / seconds; sent < 1000 || sent > 10_000 {
			t.Errorf("by %s, a pull drew %d packets a second", by, sent)
		}
	}
}

// The viewer is on a dreadful link: every 5 ms it reports on 100 packets, and asks for 100 again.
func TestAnHonestViewersHeapIsAllRead(t *testing.T) {
	var recorder wire.Recorder
	for seq := range uint16(50) {
		recorder.Record(2*seq, units.Instant(time.Hour))
	}
	feedback := slices.Concat(recorder.Append(nil, 1), nackOf(100))
	for _, tc := range []struct {
		after   string
		lasted  time.Duration
		stamped bool // with when each arrived, as by UDP
	}{
		{"the relay stalled", 30 * time.Second, true},
		{"a TCP connection stalled", 5 * time.Second, false},
	} {
		b := newBench(10)
		id, _ := b.offer(insister)
		began := b.now
		b.now = began.Add(tc.lasted)
		for sent := began; sent < b.now; sent = sent.Add(5 * ms) {
			arrived := b.now
			if tc.stamped {
				arrived = sent
			}
			b.Receive(b.now, arrived, id, feedback)
		}
		if b.counts.Excess != 0 {
			t.Errorf("after %s for %v, %d datagrams were dropped", tc.after, tc.lasted, b.counts.Excess)
		}
	}
}

func TestAFloodSpendsOnlyItsOwnSessionsLimit(t *testing.T) {
	b := newBench(10)
	flooder, _ := b.offer(insister)
	other, _ := b.offer(insister)
	b.readOf(flooder, allLost)
	if pong := b.ping(other, control.Standby, b.now); pong.Echo != 1 {
		t.Error("another viewer was not answered")
	}
	b.run(100 * ms)
	if pong := b.ping(flooder, control.Standby, b.now); pong.Echo != 1 {
		t.Error("the flooder was not answered once it had stopped")
	}
}
