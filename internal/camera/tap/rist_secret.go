package tap

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/sha256"
)

// RISTSecret keeps a pre-shared key out of ffmpeg's arguments. ffmpeg is given a stand-in, and each
// datagram is changed from the one to the other (VSF TR-06-2 §7).
type RISTSecret struct {
	Real, StandIn string
	// Bits is the key's length, for a peer so old that its packets do not say.
	Bits int
}

// swapper returns what changes a datagram in place, whichever way it goes. It is for one goroutine.
func (s RISTSecret) swapper() func(datagram []byte) {
	const hasChecksum, hasNonceAndNumber, longKey = 0x80, 0x30, 0x40
	type derivation struct {
		nonce [4]byte
		bits  int
	}
	var derived derivation
	var keys [2]cipher.Block
	return func(gre []byte) {
		if s.Real == "" || len(gre) < 16 || gre[0]&hasNonceAndNumber != hasNonceAndNumber {
			return
		}
		fields := gre[4:]
		if gre[0]&hasChecksum != 0 {
			fields = fields[4:]
		}
		wanted, number, payload := derivation{[4]byte(fields), 128}, fields[4:8], fields[8:]
		var counter [aes.BlockSize]byte
		old := gre[1]>>3&7 == 0
		if old {
			copy(counter[12:], number)
		} else {
			copy(counter[:], number)
		}
		if old && s.Bits != 128 || !old && gre[1]&longKey != 0 {
			wanted.bits = 256
		}
		for i, secret := range []string{s.Real, s.StandIn} {
			if wanted != derived {
				key, _ := pbkdf2.Key(sha256.New, secret, wanted.nonce[:], 1024, wanted.bits/8) // both lengths are valid
				keys[i], _ = aes.NewCipher(key)
			}
			cipher.NewCTR(keys[i], counter[:]).XORKeyStream(payload, payload)
		}
		derived = wanted
	}
}
