package datachannel

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
)

// These rules are between two of our own ends. Package transport holds one to Pion, and package web to browsers.

type end struct {
	*Channel
	written   [][]byte
	delivered []string
}

func (e *end) Write(packet []byte)    { e.written = append(e.written, slices.Clone(packet)) }
func (e *end) Deliver(message []byte) { e.delivered = append(e.delivered, string(message)) }

func (e *end) take() (packets [][]byte) {
	packets, e.written = e.written, nil
	return packets
}

func begin() (a, b *end) {
	a, b = new(end), new(end)
	a.Channel, b.Channel = Open(a, 1), Open(b, 2)
	return a, b
}

// cross carries what each end has written to the other, unless it is lost.
func cross(a, b *end, lost func() bool) {
	for to, packets := range map[*end][][]byte{b: a.take(), a: b.take()} {
		for _, packet := range slices.DeleteFunc(packets, func([]byte) bool { return lost() }) {
			to.Receive(packet)
		}
	}
}

func never() bool { return false }

func opened() (a, b *end) {
	a, b = begin()
	for range 4 {
		cross(a, b, never)
	}
	return a, b
}

func data(tsn uint32, flags byte, text string) []byte {
	packet := appendData(appendCommonHeader(nil, 1), tsn, []byte(text), nil)
	packet[commonHeader+1] = flags
	return packet
}

// acknowledged returns the TSN of each SACK that e has written.
func (e *end) acknowledged() (tsns []uint32) {
	for _, packet := range e.take() {
		if ch, _, _ := cutChunk(packet[commonHeader:]); ch.kind == chunkSACK {
			tsns = append(tsns, binary.BigEndian.Uint32(ch.value))
		}
	}
	return tsns
}

func TestItOpensInOneCrossing(t *testing.T) {
	a, b := begin()
	if a.Send([]byte("early"), nil) {
		t.Fatal("it sent before it was open")
	}
	cross(a, b, never)
	a.Send([]byte("hel"), []byte("lo"))
	if cross(a, b, never); !slices.Equal(b.delivered, []string{"hello"}) {
		t.Errorf("delivered %q", b.delivered)
	}
}

func TestAnInitIsAnsweredWithAllThatAStockEndWaitsFor(t *testing.T) {
	a, b := begin()
	a.take()
	a.Receive(b.written[0])
	for range 2 { // and again, should that be lost
		var kinds []byte
		for _, packet := range a.take() {
			kinds = append(kinds, packet[commonHeader])
		}
		if want := []byte{chunkInitAck, chunkCookieAck}; !slices.Equal(kinds, want) {
			t.Errorf("it wrote chunks of types %v, want %v", kinds, want)
		}
		a.Advance()
	}
}

func TestItOpensAndFallsQuietWhicheverOfItsFirstPacketsAreLost(t *testing.T) {
	for losses := range 1 << 10 {
		a, b := begin()
		pattern := losses
		for range greetings + 10 {
			cross(a, b, func() bool { lost := pattern&1 == 1; pattern >>= 1; return lost })
			a.Advance()
			b.Advance()
		}
		if !a.open || !b.open || a.Waiting() || b.Waiting() {
			t.Fatalf("losing %010b: open %v and %v, waiting %v and %v", losses, a.open, b.open, a.Waiting(), b.Waiting())
		}
	}
}

func TestAFarEndThatNeverAnswersIsLeftAlone(t *testing.T) {
	a, _ := begin()
	for a.Waiting() {
		a.Advance()
	}
	if len(a.written) != 1+greetings {
		t.Errorf("wrote %d packets", len(a.written))
	}
}

func TestWhatIsAcknowledgedAndDelivered(t *testing.T) {
	const whole = flagFirst | flagLast
	long := strings.Repeat("x", MaxMessage)
	for _, tc := range []struct {
		rule          string
		packets       [][]byte
		atOnce, later []uint32
		delivered     []string
	}{
		{"messages in order share an acknowledgement", [][]byte{data(1, whole, "a"), data(2, whole, "b")}, nil, []uint32{2}, []string{"a", "b"}},
		{"many bytes do not wait", [][]byte{data(1, whole, long)}, []uint32{1}, nil, []string{long}},
		{"a loss is acknowledged as if it had come", [][]byte{data(3, whole, "c")}, []uint32{3}, nil, []string{"c"}},
		{"what was overtaken is still delivered", [][]byte{data(2, whole, "b"), data(1, whole, "a")}, []uint32{2, 2}, nil, []string{"b", "a"}},
		{"so is what the far end gave up", [][]byte{appendForwardTSN(appendCommonHeader(nil, 1), 9)}, []uint32{9}, nil, nil},
		{"what it gave up long ago is in no hurry", [][]byte{data(200, whole, "a"), appendForwardTSN(appendCommonHeader(nil, 1), 9)}, []uint32{200}, []uint32{200}, []string{"a"}},
		{"fragments make a message", [][]byte{data(1, flagFirst, "a"), data(2, 0, "b"), data(3, flagLast, "c")}, nil, []uint32{3}, []string{"abc"}},
		{"unless one is lost", [][]byte{data(1, flagFirst, "a"), data(3, flagLast, "c")}, []uint32{3}, nil, nil},
		{"or they are too many", [][]byte{data(1, flagFirst, long), data(2, flagLast, "b")}, []uint32{1}, []uint32{2}, nil},
	} {
		a, _ := opened()
		for _, packet := range tc.packets {
			a.Receive(packet)
		}
		atOnce := a.acknowledged()
		if a.Waiting() {
			a.Advance()
		}
		if later := a.acknowledged(); !slices.Equal(atOnce, tc.atOnce) || !slices.Equal(later, tc.later) || !slices.Equal(a.delivered, tc.delivered) {
			t.Errorf("%s: acknowledged %v and then %v, and delivered %.20q", tc.rule, atOnce, later, a.delivered)
		}
	}
}

func TestTheFarEndIsToldToGiveUpOnOldLosses(t *testing.T) {
	a, _ := opened()
	for range forwardBehind + forwardEvery {
		a.Send([]byte("video"), nil)
	}
	last := a.written[len(a.written)-1]
	if ch, _, _ := cutChunk(last[commonHeader:]); ch.kind != chunkForwardTSN || binary.BigEndian.Uint32(ch.value) != forwardEvery {
		t.Errorf("the last packet is %x", last)
	}
}

func TestAnAbortClosesIt(t *testing.T) {
	a, _ := opened()
	if err := a.Receive(appendChunk(appendCommonHeader(nil, 1), chunkAbort, nil)); !errors.Is(err, ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func FuzzReceive(f *testing.F) {
	a, b := begin()
	for range 4 {
		f.Add(a.written[0], data(1, flagFirst, "a"))
		cross(a, b, never)
		a.Send([]byte("a"), nil)
	}
	f.Fuzz(func(_ *testing.T, first, second []byte) {
		opening, _ := begin()
		open, _ := opened()
		for _, e := range []*end{opening, open} {
			e.Receive(first)
			e.Receive(second)
			e.Advance()
		}
	})
}

func TestOnePacketCannotCauseAFloodOfWork(t *testing.T) {
	for name, one := range map[string][]byte{
		"heartbeats":    appendChunk(nil, chunkHeartbeat, nil),
		"cookie echoes": appendChunk(nil, chunkCookieEcho, party{tag: 1}.append(nil)),
		"messages":      data(1, flagFirst|flagLast, "ping")[commonHeader:],
	} {
		_, b := opened()
		b.take()
		err := b.Receive(append(appendCommonHeader(nil, 2), slices.Repeat(one, 60)...))
		if err == nil || len(b.written) > 1 || len(b.delivered) > mostChunks {
			t.Errorf("%s: %d packets written and %d messages delivered, with error %v", name, len(b.written), len(b.delivered), err)
		}
	}
}
