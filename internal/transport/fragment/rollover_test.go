package fragment

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/dtls/v3"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

type zeroKeys struct{}

func (zeroKeys) ExportKeyingMaterial(_ string, _ []byte, length int) ([]byte, error) {
	return make([]byte, length), nil
}

func TestAStreamIsOpenedWholeAgainThoughItsSequenceNumbersRolledOverInFragments(t *testing.T) {
	sealer := testkit.Must(seal.Export(zeroKeys{}, dtls.SRTP_AEAD_AES_128_GCM, true)).Sealer
	opener := testkit.Must(seal.Export(zeroKeys{}, dtls.SRTP_AEAD_AES_128_GCM, false)).Opener
	var near, far Path
	now, mtu, forged := units.Instant(time.Hour), 1000, 0
	far.Write = func(head, _ []byte) { near.Receive(head) }
	near.Write = func(head, body []byte) {
		sealed := testkit.Must(sealer.Seal(slices.Concat(head, body), new(seal.Headers)))
		if len(sealed) > mtu {
			return
		}
		if plain, ok := opener.Open(nil, sealed, now); ok {
			far.Receive(plain)
		} else {
			forged++
		}
	}
	packet := append([]byte{0x80, 96}, make([]byte, 1198)...)
	for n := range 140_000 {
		if now = now.Add(2 * time.Millisecond); n == 135_000 {
			mtu = 1500
		}
		binary.BigEndian.PutUint16(packet[2:], uint16(n))
		near.Send(now, packet, nil)
	}
	if forged > 0 || near.limit < len(packet) {
		t.Errorf("%d packets could not be opened, and those of over %d bytes are split", forged, near.limit)
	}
}
