package parity

import "testing"

func TestABrowsersFieldIsTheRelays(t *testing.T) {
	plain := newPlainField()
	var all [256]byte
	for i := range all {
		all[i] = byte(i)
	}
	for _, factor := range all {
		var got, want [256]byte
		plain.GalMulSlice(factor, all[:], got[:])
		field.GalMulSlice(factor, all[:], want[:])
		plain.GalMulSliceXor(^factor, all[:], got[:])
		field.GalMulSliceXor(^factor, all[:], want[:])
		if got != want || factor != 0 && plain.inverse[factor] != inverse(factor) {
			t.Fatalf("they differ at %d", factor)
		}
	}
}
