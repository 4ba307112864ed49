// Package gcm is AES-GCM for datagrams, with the nonces of SRTP and DTLS.
//
// It is Go's own cipher, except on processors that can encrypt and multiply four blocks
// at once (VAES and VPCLMULQDQ), which Go does not use.
package gcm

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// The sizes of what sealing adds, and of a nonce.
const TagSize, NonceSize = 16, 12

// Key is one direction of a session, for one goroutine at a time. It is
// meant to be held by value, so that it can be prefetched with its owner.
type Key struct {
	portable cipher.AEAD // nil if wide is used
	salt     IV
	nonce    [NonceSize]byte // scratch
	wide     wide
}

// IV is what tells one of a Key's messages from all the others. The nonce is that, XORed with the salt.
type IV struct {
	High uint32
	Low  uint64
}

// New returns a Key of 16 or 32 bytes. A short salt is followed by zeros.
func New(key, salt []byte) (Key, error) { return newKey(key, salt, hasWide) }

func newKey(key, salt []byte, wide bool) (k Key, err error) {
	if len(key) != 16 && len(key) != 32 {
		return k, aes.KeySizeError(len(key))
	}
	copy(k.nonce[:], salt)
	if k.salt = (IV{binary.BigEndian.Uint32(k.nonce[:]), binary.BigEndian.Uint64(k.nonce[4:])}); wide {
		k.wide.init(key)
		return k, nil
	}
	block, err := aes.NewCipher(key)
	if err == nil {
		k.portable, err = cipher.NewGCM(block)
	}
	return k, err
}

// Seal encrypts text where it lies, and returns it with its tag, for which it must have the capacity.
func (k *Key) Seal(iv IV, text, associated []byte) []byte {
	sealed := text[:len(text)+TagSize]
	if k.portable != nil {
		return k.portable.Seal(text[:0], k.salted(iv).append(k.nonce[:0]), text, associated)
	}
	k.wide.seal(k.salted(iv), sealed, associated)
	return sealed
}

// Open decrypts sealed into buffer, if it is authentic. The buffer must have the capacity, and lie apart from it.
func (k *Key) Open(buffer []byte, iv IV, sealed, associated []byte) (text []byte, ok bool) {
	if len(sealed) < TagSize {
		return nil, false
	}
	text = buffer[:len(sealed)-TagSize]
	if k.portable != nil {
		text, err := k.portable.Open(text[:0], k.salted(iv).append(k.nonce[:0]), sealed, associated)
		return text, err == nil
	}
	if !k.wide.open(k.salted(iv), text, sealed, associated) {
		return nil, false
	}
	return text, true
}

func (k *Key) salted(iv IV) (nonce IV) { return IV{k.salt.High ^ iv.High, k.salt.Low ^ iv.Low} }

func (iv IV) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, iv.High), iv.Low)
}
