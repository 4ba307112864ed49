package gateway

import (
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/streamkey"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const longestLife = 10 * 366 * 24 * time.Hour

var errNoKey = streamkey.ErrMalformed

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
	k := key{id: streamkey.NewID(camera, time.Now().Add(life))}
	return k.signed(secret), k.id, nil
}

func checkSecret(secret token.Secret) error {
	if secret.Validate() != nil {
		return errors.New("the gateways' secret is missing or too short; make one with `steadycast token secret`, and give it as STEADYCAST_GATEWAY_SECRET")
	}
	return nil
}

// parseKey reads a key or its ID, as somebody may have typed it.
func parseKey(text string) (key, error) {
	k, err := streamkey.Parse(text)
	return key{k.Camera, k.ID, k.Expires, k.MAC}, err
}

// signed returns the whole key that has this one's ID.
func (k key) signed(secret token.Secret) string { return streamkey.Sign(secret, k.id) }

// withinName matches a whole key that has become part of a name, as when one is pasted twice.
var withinName = regexp.MustCompile(`(-[[:alnum:]]{9})[[:alnum:]]{8,}`)

// unproved returns what may be logged of a key that is not genuine.
func (k key) unproved() string { return withinName.ReplaceAllString(k.id, "$1...") }
