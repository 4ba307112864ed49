// Package streamkey is the form of the keys with which pilots call a gateway.
package streamkey

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// A stream key is a camera's name, a hyphen, and 21 letters and digits, as in drone-1-1a7k3m9qx2f8hd0tw4zrb:
//
//	1             the format's version
//	a7k3m9qx      40 bits: the hour at which it expires, from the start of 2025 (20), and a random serial (20)
//	2f8hd0tw4zrb  the first 60 bits of HMAC-SHA256 of all before them, under the gateways' secret
//
// All but the last part is the key's ID, which is no secret. Logs name a key by it, and so does whoever revokes one.
const (
	keyVersion            = "1"
	idLetters, macLetters = 9, 12
	hourBits              = 20
)

var (
	epoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)
	// Crockford's alphabet, which leaves out the letters that are taken for digits.
	letters = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)
	misread = strings.NewReplacer("o", "0", "i", "1", "l", "1")

	// ErrMalformed is returned by Parse.
	ErrMalformed = errors.New("its stream key has not the form of one")
)

// Key is what a stream key says, whether or not it is genuine.
type Key struct {
	Camera, ID string
	Expires    time.Time
	MAC        string // empty if only the ID was given
}

// NewID returns that of a key which lasts until the first whole hour after a time.
func NewID(camera string, until time.Time) string {
	fields := make([]byte, 5)
	rand.Read(fields)
	hour := uint32(until.Sub(epoch)/time.Hour) + 1
	binary.BigEndian.PutUint32(fields, hour<<(32-hourBits)|binary.BigEndian.Uint32(fields)>>hourBits)
	return camera + "-" + keyVersion + letters.EncodeToString(fields)
}

// Parse reads a key or its ID, as somebody may have typed it.
func Parse(text string) (Key, error) {
	text = strings.TrimSpace(text)
	hyphen := max(0, strings.LastIndex(text, "-"))
	camera, rest := text[:hyphen], misread.Replace(strings.ToLower(strings.TrimPrefix(text[hyphen:], "-")))
	if token.CheckCamera(camera) != nil || len(rest) != idLetters && len(rest) != idLetters+macLetters || !strings.HasPrefix(rest, keyVersion) {
		return Key{}, ErrMalformed
	}
	fields, err := letters.DecodeString(rest[len(keyVersion):idLetters])
	if err != nil || len(fields) != 5 {
		return Key{}, ErrMalformed
	}
	hour := binary.BigEndian.Uint32(fields) >> (32 - hourBits)
	return Key{camera, camera + "-" + rest[:idLetters], epoch.Add(time.Duration(hour) * time.Hour), rest[idLetters:]}, nil
}

// Sign returns the whole key that has an ID.
func Sign(secret token.Secret, id string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("steadycast stream key " + id))
	return id + letters.EncodeToString(mac.Sum(nil))[:macLetters]
}
