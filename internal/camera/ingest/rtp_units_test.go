package ingest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAPacketMayHaveAnyNumberOfUnits(t *testing.T) {
	const units = 100
	for f, tc := range map[format.Format]struct{ header, unit, want string }{
		&format.H264{}: {"\x18", "\x00\x02\x41s", "\x00\x00\x00\x01\x41s"},
		&format.H265{}: {"\x60\x01", "\x00\x03\x02\x01s", "\x00\x00\x00\x01\x02\x01s"},
		&format.AV1{}:  {"\x00", "\x02\x20t", "\x22\x01t"},
	} {
		p := &rtp.Packet{Header: rtp.Header{Marker: true}, Payload: append([]byte(tc.header), bytes.Repeat([]byte(tc.unit), units)...)}
		if got, err := testkit.Must(payloadOf(f)).unpack(p); !bytes.Equal(got, bytes.Repeat([]byte(tc.want), units)) {
			t.Errorf("%T gives %d bytes: %v", f, len(got), err)
		}
	}
}

func TestAV1IsUnpackedAsTheLibraryPacksIt(t *testing.T) {
	f := &format.AV1{PayloadTyp: video}
	sent := [][]byte{{0x08, 1}, append([]byte{0x30}, bytes.Repeat([]byte("frame"), 1000)...), {0x20, 2}, {0x20, 3}, {0x20, 4}, {0x20, 5}}
	unpack := testkit.Must(payloadOf(f)).unpack
	var got []byte
	for _, p := range testkit.Must(testkit.Must(f.CreateEncoder()).Encode(sent)) {
		got = append(got, testkit.Must(unpack(p))...)
	}
	if !bytes.Equal(got, joinOBUs(sent)) {
		t.Errorf("it gives %d bytes for %d", len(got), len(joinOBUs(sent)))
	}
}

func TestAPortKeepsToOneSenderOfRTPUntilThatHasStopped(t *testing.T) {
	t.Parallel()
	first, second := datagramsOf(x264+" -ssrc 1 -f rtp", "rtp"), datagramsOf(x264+" -vf scale=480:270,noise=alls=60:allf=t -qp 20 -ssrc 2 -f rtp", "rtp")
	alike := func(a, b Unit) bool { return bytes.Equal(a.Data, b.Data) }
	want, _ := received(t, sending{0, first})
	if got, _ := received(t, sending{0, first}, sending{500 * ms, second}); !slices.EqualFunc(got, want, alike) {
		t.Errorf("beside another sender, it gives %s", outline(got))
	}
	next, _ := received(t, sending{0, second})
	if got, _ := received(t, sending{0, first}, sending{2*time.Second + ms, second}); !slices.EqualFunc(got, append(want, next...), alike) || got[len(want)+1].Arrived.Equal(got[len(want)].Arrived) {
		t.Errorf("after a restart, it gives %s", outline(got))
	}
}

func TestOneStallDoesNotHoldUpAnRTPSendersRestart(t *testing.T) {
	o, now := oneSender{kind: video}, time.Unix(1, 0)
	send := func(ssrc byte, after time.Duration) []piece {
		now = now.Add(after)
		data := slicePacket(0, uint32(now.UnixMilli()))
		data[11] = ssrc
		return o.take(piece{data: data, arrived: now})
	}
	for _, after := range []time.Duration{0, interval, 2 * time.Second, interval, interval} {
		send(1, after)
	}
	began := now
	for send(2, interval) == nil {
	}
	if waited := now.Sub(began); waited > leastSilence+interval {
		t.Errorf("it waits for %v", waited)
	}
}

func TestAnRTPSenderThatRestartsKeepsItsPortFromOneThatRanBesideIt(t *testing.T) {
	const first, stray, restarted = 1, 2, 3
	o, now := oneSender{kind: video, beside: func() {}}, time.Unix(1, 0)
	for n := range 200 {
		now = now.Add(interval)
		for _, ssrc := range []byte{stray, []byte{first, restarted}[min(n/50, 1)]}[1-min(n, 1):] {
			data := slicePacket(uint16(n), uint32(n))
			data[11] = ssrc
			for _, p := range o.take(piece{data: data, arrived: now}) {
				if ssrcOf(p) == stray {
					t.Fatalf("the stray one is read at picture %d", n)
				}
			}
		}
	}
	if o.ssrc != restarted {
		t.Error("the restarted one is never read")
	}
}

func TestAnRTPSenderKeepsItsPortBetweenItsBursts(t *testing.T) {
	const bursty, other, perBurst = 1, 2, 15
	o, now := oneSender{kind: video, beside: func() {}}, time.Unix(1, 0)
	send := func(ssrc byte, n int) {
		data := slicePacket(uint16(n), uint32(n))
		data[11] = ssrc
		for _, p := range o.take(piece{data: data, arrived: now}) {
			if ssrcOf(p) == other {
				t.Fatalf("the other is read at picture %d", n)
			}
		}
	}
	for n := range 10 * perBurst {
		now = now.Add(interval)
		for i := 0; n%perBurst == 0 && i < perBurst; i++ {
			send(bursty, n+i)
		}
		if n >= 4*perBurst {
			send(other, n)
		}
	}
}
