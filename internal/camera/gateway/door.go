package gateway

import (
	"crypto/hmac"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

var (
	errWrongKey = errors.New("its stream key is wrong")
	errGuessing = errors.New("its address has tried too many wrong keys for that camera; it may try again in a second")
	errExpired  = errors.New("its stream key has expired")
	errRevoked  = errors.New("its stream key is revoked")
)

const (
	// An address may try so many wrong keys for a camera at once, and then one a second. Other cameras behind it are not held up.
	freeGuesses = 5
	// mostGuessers bounds what is remembered of them.
	mostGuessers = 16 << 10
)

// door judges stream keys.
type door struct {
	secrets []token.Secret
	revoked atomic.Pointer[revocation.List]
	saved   func() *revocation.List // or nil

	mu      sync.Mutex
	guesses map[guesser]*rate.Limiter
}

type guesser struct {
	from   netip.Prefix
	camera string
}

func guesserOf(from net.Addr, camera string) guesser {
	parsed, _ := netip.ParseAddrPort(from.String())
	addr := parsed.Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64)) // one subscriber has all of a /64
	return guesser{prefix, camera}
}

// admit returns a caller's key, and an error unless that is good now.
func (d *door) admit(now time.Time, call *ingest.Call) (key, error) {
	k, err := parseKey(call.Key)
	if err == nil {
		err = d.verify(now, call, k)
	}
	if err == nil {
		err = d.stillGood(now, k)
	}
	return k, err
}

func (d *door) verify(now time.Time, call *ingest.Call, k key) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	who := guesserOf(call.From, k.camera)
	if left := d.guesses[who]; left != nil && left.TokensAt(now) < 1 {
		return errGuessing
	}
	if slices.ContainsFunc(d.secrets, func(secret token.Secret) bool {
		if call.Unlocks != nil { // the whole key is its passphrase, and so need never cross the network
			whole := k.signed(secret)
			letters := strings.LastIndexByte(whole, '-')
			return call.Unlocks(whole) || call.Unlocks(whole[:letters]+strings.ToUpper(whole[letters:]))
		}
		return hmac.Equal([]byte(k.id+k.mac), []byte(k.signed(secret)))
	}) {
		return nil
	}
	if d.guesses == nil || len(d.guesses) == mostGuessers {
		d.guesses = map[guesser]*rate.Limiter{}
	}
	if d.guesses[who] == nil {
		d.guesses[who] = rate.NewLimiter(1, freeGuesses)
	}
	d.guesses[who].AllowN(now, 1)
	return errWrongKey
}

// stillGood takes a genuine key.
func (d *door) stillGood(now time.Time, k key) error {
	switch revoked := d.revoked.Load(); {
	case !now.Before(k.expires):
		return errExpired
	case revoked != nil && revoked.RevokesStreamKey(k.id), d.saved != nil && d.saved().RevokesStreamKey(k.id):
		return errRevoked
	}
	return nil
}

// known returns all that it knows to be revoked.
func (d *door) known() *revocation.List {
	list := revocation.Of().Merge(d.revoked.Load())
	if d.saved != nil {
		list = list.Merge(d.saved())
	}
	return list
}
