package seal

import (
	"testing"

	"github.com/pion/srtp/v3"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestPionKeepsItsStateWhereItIsFetchedFrom(t *testing.T) {
	context := testkit.Must(srtp.CreateContext(make([]byte, 16), make([]byte, 12), srtp.ProtectionProfileAeadAes128Gcm))
	testkit.Must(context.EncryptRTP(nil, append([]byte{0x80}, make([]byte, 20)...), nil))
	for i, piece := range footprintOf(context) {
		if !piece.IsValid() || piece.IsNil() {
			t.Errorf("piece %d is gone", i)
		}
	}
}
