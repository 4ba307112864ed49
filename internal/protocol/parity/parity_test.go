package parity

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const firstSeq = 65500

func packet(n int) Packet {
	random := rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)})
	payload := make([]byte, 1+random.Uint64()%1200)
	_, _ = random.Read(payload)
	return Packet{Seq: uint16(firstSeq + n), PayloadType: 96, Marker: n%5 == 0, Timestamp: media.Timestamp(n / 5), Payload: payload}
}

// stream joins an Encoder to a Decoder, and checks all that is rebuilt.
type stream struct {
	t *testing.T
	Encoder
	Decoder
	rebuilt []int
}

func (s *stream) found(p Packet) {
	n := int(p.Seq - firstSeq)
	if s.rebuilt = append(s.rebuilt, n); !reflect.DeepEqual(p, packet(n)) {
		s.t.Fatalf("packet %d was rebuilt wrongly", n)
	}
}

func (s *stream) video(from, to int, lost ...int) {
	for n := from; n < to; n++ {
		if !slices.Contains(lost, n) {
			s.Video(packet(n), s.found)
		}
	}
}

func (s *stream) parity(from, to int) {
	s.Begin(packet(from).Seq)
	for n := from; n < to; n++ {
		s.Add(packet(n))
	}
	s.Parity(s.Payload(), s.found)
}

func TestWhatIsRebuilt(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		script func(s *stream)
		want   []int
	}{
		{"one loss, from one parity", func(s *stream) { s.video(1, 40, 7); s.parity(1, 40) }, []int{7}},
		{"a loss at the very end", func(s *stream) { s.video(1, 39); s.parity(1, 40) }, []int{39}},
		{"not two losses from one", func(s *stream) { s.video(1, 40, 7, 8); s.parity(1, 40) }, nil},
		{"a burst, from windows that slide across a wrap", func(s *stream) {
			s.video(1, 40, 35, 36, 37)
			s.parity(1, 40)
			s.video(40, 60)
			s.parity(15, 60)
			s.parity(30, 60)
		}, []int{35, 36, 37}},
		{"one of two, when the other is repaired", func(s *stream) { s.video(1, 40, 7, 8); s.parity(1, 40); s.video(7, 8) }, []int{8}},
		{"a new loss, though old ones were never made good", func(s *stream) {
			s.video(1, 40, 7, 8, 9)
			s.parity(1, 40)
			s.video(40, 80, 71)
			s.parity(40, 80)
		}, []int{71}},
		{"nothing from parity that comes too late", func(s *stream) { s.video(1, columns+36, 7); s.parity(1, 40) }, nil},
		{"two losses a period apart, from windows that differ", func(s *stream) {
			s.video(1, 90, 7, 7+period)
			s.parity(1, 90)
			s.parity(10, 90)
		}, []int{7, 7 + period}},
	} {
		s := &stream{t: t}
		s.parity(0, 1) // wakes the decoder
		s.rebuilt = nil
		if tc.script(s); !slices.Equal(s.rebuilt, tc.want) {
			t.Errorf("%s: rebuilt %v, want %v", tc.rule, s.rebuilt, tc.want)
		}
	}
}

func TestAStreamsFirstKeyframeIsRebuiltFromItsOwnParity(t *testing.T) {
	s := &stream{t: t}
	s.video(0, 40, 0, 7)
	s.parity(0, 40)
	s.parity(0, 40)
	if slices.Sort(s.rebuilt); !slices.Equal(s.rebuilt, []int{0, 7}) {
		t.Errorf("rebuilt %v, want 0 and 7", s.rebuilt)
	}
}

func TestAStreamWithoutParityIsSoonNotKept(t *testing.T) {
	s := &stream{t: t}
	if s.video(0, 200); s.symbols != nil {
		t.Error("packets are still kept")
	}
}

func TestALossHasPacketsKeptForTheFirstParityToCome(t *testing.T) {
	s := &stream{t: t}
	s.video(0, 600, 200, 590)
	if s.parity(560, 600); !slices.Equal(s.rebuilt, []int{590}) {
		t.Errorf("rebuilt %v, want 590", s.rebuilt)
	}
}

func TestOneParityInSixUndoesTwoPercentLoss(t *testing.T) {
	s, random := &stream{t: t}, rand.New(rand.NewPCG(1, 1))
	s.parity(0, 1)
	lost := []int{0}
	for n := 1; n < 4000; n++ {
		if n < 3900 && random.IntN(50) == 0 {
			lost = append(lost, n)
		} else {
			s.video(n, n+1)
		}
		if n%6 == 0 && random.IntN(50) > 0 {
			s.parity(max(0, n+1-MaxWindow), n+1)
		}
	}
	if slices.Sort(s.rebuilt); !slices.Equal(s.rebuilt, lost) {
		t.Errorf("rebuilt %v\nof %v", s.rebuilt, lost)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte("\x00\x01\x02\x40\x00\x01\x60\x00\x00\x00\x00x|\x01v|\x00\x01\x03\x41\x00\x01\x60\x00\x00\x00\x00y"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var d Decoder
		for b := range bytes.SplitSeq(data, []byte("|")) {
			if d.Parity(b, func(Packet) {}); len(b) > 0 && len(b) < Overhead {
				d.Video(Packet{Seq: uint16(b[0]), Payload: b[1:]}, func(Packet) {})
			}
			if len(d.equations)+len(d.spare) > columns+1 {
				t.Fatalf("%d equations", len(d.equations))
			}
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	var e Encoder
	p := Packet{Payload: make([]byte, 1200)}
	for b.Loop() {
		e.Begin(0)
		for p.Seq = 0; p.Seq < MaxWindow; p.Seq++ {
			e.Add(p)
		}
	}
}
