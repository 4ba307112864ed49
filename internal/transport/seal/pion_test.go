package seal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/pion/transport/v5/replaydetector"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// The streams roll over many times, and some of their packets are out of order.
func TestEveryByteIsAsPionWouldHaveIt(t *testing.T) {
	for _, profile := range []srtp.ProtectionProfile{
		srtp.ProtectionProfileAeadAes128Gcm, srtp.ProtectionProfileAeadAes256Gcm, srtp.ProtectionProfileAes128CmHmacSha1_80,
	} {
		source := rand.NewChaCha8([32]byte{})
		r := rand.New(source)
		draw := func(n int) []byte {
			b := make([]byte, n)
			_, _ = source.Read(b)
			return b
		}
		key, salt := draw(testkit.Must(profile.KeyLen())), draw(testkit.Must(profile.SaltLen()))
		ours := wire{Keys: testkit.Must(newKeys(srtp.SessionKeys{LocalMasterKey: key, LocalMasterSalt: salt, RemoteMasterKey: key, RemoteMasterSalt: salt})), t: t}
		pion := testkit.Must(srtp.CreateContext(key, salt, profile))
		compare := func(plain, want []byte) {
			if got := ours.seal(plain); !bytes.Equal(got, want) {
				t.Fatalf("%v: %x was sealed as %x, not %x", profile, plain, got, want)
			}
			if got, ok := ours.Opener.Open(make([]byte, link.MaxDatagram), want, 0); !ok || !bytes.Equal(got, plain) || ours.opens(want) {
				t.Fatalf("%v: %x must open once, and gave %x", profile, plain, got)
			}
		}
		ssrcs, seqs := []uint32{0, 7, 0xfedcba98}, []uint16{0, 30000, 65000}
		for range 2000 {
			i := r.IntN(len(ssrcs))
			report := testkit.Must((&rtcp.ReceiverReport{SSRC: ssrcs[i], ProfileExtensions: draw(4 * r.IntN(20))}).Marshal())
			compare(report, testkit.Must(pion.EncryptRTCP(nil, report, nil)))
			seqs[i] += uint16(400 + r.IntN(3000))
			for _, seq := range []uint16{seqs[i], seqs[i] - uint16(1+r.IntN(399))} {
				p := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: ssrcs[i], SequenceNumber: seq, CSRC: make([]uint32, r.IntN(3))}, Payload: draw(r.IntN(1300))}
				if r.IntN(2) == 0 {
					_ = p.SetExtension(3, draw(1+r.IntN(16)))
				}
				plain := testkit.Must(p.Marshal())
				compare(plain, testkit.Must(pion.EncryptRTP(nil, plain, nil)))
			}
		}
	}
}

func TestAWindowRefusesWhatPionsWould(t *testing.T) {
	var ours Window
	pion, r := replaydetector.New(ReplayWindow, lastIndex), rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		reach := []int64{3, 70, 600}[r.IntN(3)]
		n := uint64(max(int64(ours.newest)+r.Int64N(2*reach)-reach, 0))
		accept, want := pion.Check(n)
		if ours.Fresh(n) != want {
			t.Fatalf("%d, after %d: fresh should be %v", n, ours.newest, want)
		}
		if want {
			accept()
			ours.Add(n)
		}
	}
}

func TestADatagramThatIsChangedOrCutIsRefused(t *testing.T) {
	eachProfile(t, func(w *wire) {
		for _, plain := range [][]byte{linktest.Video(7, 100), linktest.ReceiverReport()} {
			data := w.seal(plain)
			for bit := range 8 * len(data) {
				forged := slices.Clone(data)
				if forged[bit/8] ^= 1 << (bit % 8); w.opens(forged) || w.opens(data[:bit/8]) {
					w.t.Fatalf("%.4x opened, though changed or cut at bit %d", plain, bit)
				}
			}
			if !w.opens(data) {
				w.t.Errorf("forgeries have spoilt %.4x", plain)
			}
		}
	})
}

func FuzzAnyBytes(f *testing.F) {
	f.Add(linktest.Video(7, 100))
	f.Add(linktest.ReceiverReport())
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), link.MaxDatagram-MaxTrailer)]
		eachProfile(t, func(w *wire) {
			if w.opens(data) {
				w.t.Fatal("it opened without having been sealed")
			}
			if sealed, ok := w.Sealer.Seal(slices.Grow(slices.Clone(data), MaxTrailer)); ok {
				if got, _ := w.Opener.Open(make([]byte, link.MaxDatagram), sealed, 0); !bytes.Equal(got, data) {
					w.t.Fatalf("it came back as %x", got)
				}
			}
		})
	})
}
