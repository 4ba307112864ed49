package token

import (
	"encoding/pem"
	"errors"
	"slices"
	"testing"
)

func TestAPEMFileThatIsWholeWithdrawsWhateverItLacks(t *testing.T) {
	ed448 := append([]byte("\x30\x43\x30\x05\x06\x03\x2b\x65\x71\x03\x3a\x00"), make([]byte, 57)...)
	for rule, tc := range map[string]struct {
		kind    string
		bytes   []byte
		adopted bool
	}{
		"a key of another algorithm": {"PUBLIC KEY", ed448, true},
		"a block of another kind":    {"CERTIFICATE", ed448, true},
		"one that has lost a line":   {"PUBLIC KEY", ed448[:48], false},
		"a private key":              {"PRIVATE KEY", ed448, false},
	} {
		keys, err := ParseKeys(slices.Concat(pem.EncodeToMemory(&pem.Block{Type: tc.kind, Bytes: tc.bytes}), NewSigner().PublicPEM()))
		if err == nil || errors.Is(err, ErrPassedOver) != tc.adopted || (len(keys) == 1) != tc.adopted {
			t.Errorf("beside %s: %d keys, and %v", rule, len(keys), err)
		}
	}
}
