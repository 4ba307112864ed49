package gateway

import (
	"crypto/hmac"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/textfile"
	"github.com/steadycast/steadycast/internal/camera/ingest"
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

	mu      sync.Mutex
	guesses map[guesser]*rate.Limiter
	revoked map[string]bool // by ID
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
			return call.Unlocks(k.signed(secret))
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
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.revoked[k.id]:
		return errRevoked
	case !now.Before(k.expires):
		return errExpired
	}
	return nil
}

// readRevoked adds the keys or IDs in a file, one a line. None is let back in until a restart, so a file that is half written does no harm.
func (d *door) readRevoked(file string) error {
	text, err := textfile.Read(file)
	d.mu.Lock()
	defer d.mu.Unlock()
	for n, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if k, bad := parseKey(line); bad == nil {
			d.revoked[k.id] = true
		} else if strings.TrimSpace(line) != "" && err == nil {
			err = fmt.Errorf("%s:%d: this is neither a stream key nor its ID, such as drone-1-1a7k3m9qx", file, n+1)
		}
	}
	return err
}
