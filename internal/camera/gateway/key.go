package gateway

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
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
	longestLife           = 10 * 366 * 24 * time.Hour
)

var (
	epoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)
	// Crockford's alphabet, which leaves out the letters that are taken for digits.
	letters = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz").WithPadding(base32.NoPadding)
	misread = strings.NewReplacer("o", "0", "i", "1", "l", "1")

	errNoKey = errors.New("its stream key has not the form of one")
)

// key is what a stream key says, whether or not it is genuine.
type key struct {
	camera, id string
	expires    time.Time
	mac        string // empty if only the ID was given
}

// NewKey returns a stream key for a camera, and its ID. It lasts until the first whole hour after that time.
func NewKey(secret token.Secret, camera string, life time.Duration) (text, id string, err error) {
	if err := errors.Join(checkSecret(secret), token.CheckCamera(camera)); err != nil {
		return "", "", err
	}
	if life <= 0 || life > longestLife {
		return "", "", fmt.Errorf("a stream key lasts from an hour to ten years, not %v", life)
	}
	fields := make([]byte, 5)
	rand.Read(fields)
	hour := uint32(time.Now().Add(life).Sub(epoch)/time.Hour) + 1
	binary.BigEndian.PutUint32(fields, hour<<(32-hourBits)|binary.BigEndian.Uint32(fields)>>hourBits)
	k := key{id: camera + "-" + keyVersion + letters.EncodeToString(fields)}
	return k.signed(secret), k.id, nil
}

func checkSecret(secret token.Secret) error {
	if secret.Validate() != nil {
		return errors.New("the gateways' secret is missing or too short; make one with `steadycast token secret`, and give it as STEADYCAST_GATEWAY_SECRET")
	}
	return nil
}

// IdentifyKey returns the ID of a key, or of an ID as somebody may have typed it, and when that key expires.
func IdentifyKey(text string) (id string, expires time.Time, err error) {
	k, err := parseKey(text)
	return k.id, k.expires, err
}

// parseKey reads a key or its ID, as somebody may have typed it.
func parseKey(text string) (key, error) {
	text = strings.TrimSpace(text)
	hyphen := max(0, strings.LastIndex(text, "-"))
	camera, rest := text[:hyphen], misread.Replace(strings.ToLower(strings.TrimPrefix(text[hyphen:], "-")))
	if token.CheckCamera(camera) != nil || len(rest) != idLetters && len(rest) != idLetters+macLetters || !strings.HasPrefix(rest, keyVersion) {
		return key{}, errNoKey
	}
	fields, err := letters.DecodeString(rest[len(keyVersion):idLetters])
	if err != nil || len(fields) != 5 {
		return key{}, errNoKey
	}
	hour := binary.BigEndian.Uint32(fields) >> (32 - hourBits)
	return key{camera, camera + "-" + rest[:idLetters], epoch.Add(time.Duration(hour) * time.Hour), rest[idLetters:]}, nil
}

// signed returns the whole key that has this one's ID.
func (k key) signed(secret token.Secret) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("steadycast stream key " + k.id))
	return k.id + letters.EncodeToString(mac.Sum(nil))[:macLetters]
}
