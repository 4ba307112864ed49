package seal

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/srtp/v3"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// wire is one end's keys, made so that it can open what it seals.
type wire struct {
	Keys
	t   *testing.T
	now units.Instant
}

func eachProfile(t *testing.T, test func(*wire)) {
	for _, profile := range []srtp.ProtectionProfile{srtp.ProtectionProfileAeadAes128Gcm, srtp.ProtectionProfileAes128CmHmacSha1_80} {
		t.Run(profile.String(), func(t *testing.T) {
			saltSize, _ := profile.SaltLen()
			key, salt := make([]byte, 16), make([]byte, saltSize)
			k, err := newKeys(profile, srtp.SessionKeys{LocalMasterKey: key, LocalMasterSalt: salt, RemoteMasterKey: key, RemoteMasterSalt: salt})
			if err != nil {
				t.Fatal(err)
			}
			test(&wire{k, t, link.Now()})
		})
	}
}

func (w *wire) seal(plain []byte) []byte {
	data, err := w.Sealer.Seal(slices.Clone(plain), &Headers{})
	if err != nil || len(data) != len(plain)+w.Sealer.Trailer(plain) {
		w.t.Fatalf("%d bytes were sealed into %d: %v", len(plain), len(data), err)
	}
	return data
}

func (w *wire) opens(data []byte) bool {
	_, ok := w.Opener.Open(make([]byte, link.MaxDatagram), data, w.now)
	return ok
}

func TestADatagramIsAcceptedOnce(t *testing.T) {
	eachProfile(t, func(w *wire) {
		for _, plain := range [][]byte{linktest.Video(7, 100), linktest.ReceiverReport()} {
			data := w.seal(plain)
			if !w.opens(data) || w.opens(data) {
				w.t.Errorf("%.4x must open once", plain)
			}
			if w.now = w.now.Add(time.Minute); w.opens(data) {
				w.t.Errorf("%.4x opened again after a silence", plain)
			}
		}
	})
}

func TestVideoResumesAfterALossOfAnyLength(t *testing.T) {
	for _, first := range []int{0, 20000, 40000, 65535} {
		for _, lost := range []int{0, 100, 30000, 40000, 65000} {
			eachProfile(t, func(w *wire) {
				w.opens(w.seal(linktest.Video(uint16(first), 20)))
				for i := 1; i <= lost; i += 1000 {
					w.seal(linktest.Video(uint16(first+i), 20))
				}
				w.now = w.now.Add(20 * time.Second)
				w.opens(linktest.Video(uint16(first+lost+500), 60)) // a forgery must not spoil it
				for i := 1; i <= 2; i++ {
					if !w.opens(w.seal(linktest.Video(uint16(first+lost+i), 20))) {
						w.t.Errorf("packet %d after losing %d from %d was refused", i, lost, first)
					}
				}
			})
		}
	}
}

func TestAFarEndCannotMakeUsRememberEndlessSources(t *testing.T) {
	eachProfile(t, func(w *wire) {
		for i := range 2 * maxSources {
			packet := linktest.Video(1, 20)
			binary.BigEndian.PutUint32(packet[8:], uint32(i))
			if got := w.opens(w.seal(packet)); got != (i < maxSources) {
				w.t.Errorf("source %d: opened = %v", i, got)
			}
		}
	})
}
