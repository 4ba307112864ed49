package fragment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// way joins two Paths, and takes no time.
type way struct {
	near, far Path
	mtu       int
	now       units.Instant
	random    *rand.Rand
	written   int // bytes
	got       []byte
}

func newWay() *way {
	w := &way{random: rand.New(rand.NewPCG(1, 2))}
	w.far.Write = func(head, _ []byte) { w.near.Receive(head) }
	w.near.Write = func(head, body []byte) {
		datagram := slices.Concat(head, body)
		if w.written += len(datagram); len(datagram) > w.mtu {
			return
		}
		if whole := w.far.Receive(datagram); whole != nil {
			w.got = slices.Clone(whole)
		}
	}
	return w
}

// run sends frames of three packets, and returns how many of those were lost, and the bytes written for each of theirs.
func (w *way) run(d time.Duration) (lost int, cost float64) {
	sent := 0
	w.written = 0
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(time.Second / 30) {
		for _, size := range []int{1400, 1400, 20 + w.random.IntN(1380)} {
			packet := make([]byte, size)
			for i := 2; i < size; i++ {
				packet[i] = byte(w.random.Uint32())
			}
			sent += size
			if w.near.Send(w.now, packet[:12], packet[12:]); !bytes.Equal(w.got, packet) {
				lost++
			}
		}
	}
	return lost, float64(w.written) / float64(sent)
}

func TestDatagramsCrossAPathHoweverItsMTUChanges(t *testing.T) {
	w := newWay()
	for _, step := range []struct {
		mtu     int
		settles time.Duration
		most    float64
	}{
		{1400, 0, 1.002},
		{1399, 3 * askEvery, 1.05},
		{900, 3 * askEvery, 1.07},
		{SafeSize, 3 * askEvery, 1.07},
		{1400, 5 * probeEvery, 1.002},
	} {
		w.mtu = step.mtu
		w.run(step.settles)
		if lost, cost := w.run(20 * time.Second); lost > 0 || cost > step.most {
			t.Errorf("at an MTU of %d, %d packets were lost, and the rest took %.3f times their size", step.mtu, lost, cost)
		}
	}
}

func TestAFarEndThatNeverAnswersIsSentNoFragment(t *testing.T) {
	w := newWay()
	w.mtu, w.far.Write = 1000, func(_, _ []byte) {}
	if w.run(5 * time.Second); w.far.partials != nil {
		t.Error("it was sent one")
	}
}

func TestFragmentsAreJoinedInAnyOrderAndOnlyIfAllHaveCome(t *testing.T) {
	var fragments [][]byte
	near := Path{limit: SafeSize, askAt: units.Never, probeAt: units.Never, Write: func(head, _ []byte) { fragments = append(fragments, slices.Clone(head)) }}
	for _, letter := range []string{"a", "b", "c"} {
		near.Send(0, bytes.Repeat([]byte(letter), 1201), nil)
	}
	var far Path
	var got []byte
	for _, i := range []int{8, 0, 3, 6, 2, 7, 5, 1} {
		got = append(got, far.Receive(fragments[i])...)
	}
	if want := slices.Concat(bytes.Repeat([]byte("c"), 1201), bytes.Repeat([]byte("a"), 1201)); !bytes.Equal(got, want) {
		t.Errorf("got %d bytes, of %s; want 2402, of ca", len(got), slices.Compact(got))
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(control.Fragment{Size: 8, Data: []byte("half")}.Append(nil), control.Fragment{Size: 8, Offset: 4, Data: []byte("rest")}.Append(nil))
	f.Add(control.Sizes{Sent: 1200}.Append(nil, control.KindSizeQuery), control.Sizes{Sent: 1200, Received: 1}.Append(nil, control.KindSizeAnswer))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		written := 0
		p := Path{Write: func(_, _ []byte) { written++ }}
		p.Receive(first)
		if whole := p.Receive(second); len(whole) > max(len(second), link.MaxDatagram) {
			t.Errorf("it joined %d bytes", len(whole))
		}
		if p.Send(0, make([]byte, 1400), nil); written > 7 {
			t.Errorf("it wrote %d datagrams", written)
		}
	})
}
