package acme

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	reviewEvery = 250 * time.Millisecond
	// adviceEvery is how often the authority is asked whether to renew early, as RFC 9773 §4.3.2 suggests.
	adviceEvery = 6 * time.Hour
	// quietFor is how long a rehearsal may fail unlogged, since the first can come before the port is open.
	quietFor = 3 * time.Second
	// diskPatience is how long a start or a stop waits for the disk.
	diskPatience = 2 * time.Second
)

// Keeper has a machine's certificates. A handshake only reads its memory, so it waits for neither the authority nor the disk.
type Keeper struct {
	authority *authority
	log       *slog.Logger
	// all is for every name. first is for the first name alone, and is ordered only while one of the others cannot be proved:
	// a shared name may lead to a machine that is down, or to a balancer that waits for this one to be ready.
	all, first *slot
	// former are those of other folders. They are served for names that have no other, and never renewed.
	former           []*slot
	overdue, unsaved atomic.Bool

	stop  context.CancelFunc
	saved chan struct{} // closed after the last save
}

// slot is the place of one certificate.
type slot struct {
	names      []string
	path       string
	held       atomic.Pointer[certificate]
	unreadable sync.Once

	// The rest is only for Keeper.renew.
	pacing
	complaints rate.Sometimes
	advice     struct {
		of             *certificate
		renewAt, askAt time.Time
	}
}

// adopt takes a certificate if it is newer than the one that is held.
func (s *slot) adopt(c *certificate) bool {
	for {
		held := s.held.Load()
		if held != nil && !c.obtained.After(held.obtained) {
			return false
		}
		if s.held.CompareAndSwap(held, c) {
			return true
		}
	}
}

// Start loads what is in the folder, and keeps it renewed until Close. It does not wait for the authority.
// formerDirs are folders that other settings may have used.
func Start(c Config, secret token.Secret, dir string, log *slog.Logger, formerDirs ...string) (*Keeper, error) {
	if err := errors.Join(c.Check(), secret.Validate()); err != nil {
		return nil, err
	}
	names, _ := c.names() // which Check has tried
	newSlot := func(dir, file string, names []string) *slot {
		return &slot{names: names, path: filepath.Join(dir, file), complaints: rate.Sometimes{Interval: time.Minute}}
	}
	life, stop := context.WithCancel(context.Background())
	k := &Keeper{
		authority: newAuthority(c, secret), log: log, stop: stop, saved: make(chan struct{}),
		all: newSlot(dir, allNames, names), first: newSlot(dir, firstName, names[:1]),
	}
	for _, dir := range formerDirs {
		k.former = append(k.former, newSlot(dir, allNames, nil), newSlot(dir, firstName, nil))
	}
	loaded, renewed := make(chan struct{}), make(chan struct{}, 1)
	go func() {
		defer close(k.saved)
		k.keepFiles(loaded, renewed)
	}()
	awaitDisk(loaded)
	go k.keepRenewing(life, renewed)
	return k, nil
}

func awaitDisk(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(diskPatience):
	}
}

// Close stops renewing. The certificates are still served.
func (k *Keeper) Close() {
	k.stop()
	awaitDisk(k.saved)
}

func (k *Keeper) slots() []*slot { return []*slot{k.all, k.first} }

// fits reports whether a certificate is one that these settings would order for some names.
func (k *Keeper) fits(c *certificate, names ...string) bool {
	return c.covers(names...) && c.directory == k.authority.config.Directory
}

// best returns a name's certificate, or nil: a valid one of its own from the present authority if there is one, and of equals the one that lasts longest.
func (k *Keeper) best(name string) *certificate {
	if c := longest(k.slots(), func(c *certificate) bool { return k.fits(c, name) && time.Now().Before(c.ends()) }); c != nil {
		return c
	}
	return longest(slices.Concat(k.slots(), k.former), func(c *certificate) bool { return c.covers(name) })
}

func longest(slots []*slot, wanted func(*certificate) bool) (best *certificate) {
	for _, s := range slots {
		if c := s.held.Load(); wanted(c) && (best == nil || c.ends().After(best.ends())) {
			best = c
		}
	}
	return best
}

// GetCertificate is for a tls.Config. A client that gives none of our names, such as a probe, is taken to mean the first that has one.
func (k *Keeper) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	for _, name := range append([]string{hello.ServerName}, k.all.names...) {
		if c := k.best(name); c != nil {
			return c.pair, nil
		}
	}
	return nil, errors.New("the authority has yet to issue a certificate")
}

// Status returns when the first of its names loses its certificate, which is zero if none has one, and whether a certificate
// is due and cannot be had, or cannot be saved. A nil Keeper has none, and no trouble.
func (k *Keeper) Status() (ends time.Time, failing bool) {
	if k == nil {
		return time.Time{}, false
	}
	for _, name := range k.all.names {
		if c := k.best(name); c != nil && (ends.IsZero() || c.ends().Before(ends)) {
			ends = c.ends()
		}
	}
	return ends, k.overdue.Load() || k.unsaved.Load()
}

// Lacking reports whether a client that calls the first name would find no certificate, or one that has ended.
func (k *Keeper) Lacking(now time.Time) bool {
	if k == nil {
		return false
	}
	c := k.best(k.first.names[0])
	return c == nil || now.After(c.ends())
}

func (k *Keeper) keepRenewing(ctx context.Context, renewed chan<- struct{}) {
	defer close(renewed)
	for tick := time.Tick(reviewEvery); ctx.Err() == nil; {
		if k.review(ctx) {
			select {
			case renewed <- struct{}{}:
			default:
			}
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// review orders what is due, and reports whether that has brought a certificate.
func (k *Keeper) review(ctx context.Context) (renewed bool) {
	if k.fresh(ctx, k.all, k.all.names) {
		k.overdue.Store(false)
		return false
	}
	if time.Now().Before(k.all.next) {
		return false
	}
	renewed, namesAtFault := k.renew(ctx, k.all)
	k.overdue.Store(!renewed)
	first := k.first.names
	if !namesAtFault || len(k.all.names) == 1 || time.Now().Before(k.first.next) || k.fresh(ctx, k.all, first) || k.fresh(ctx, k.first, first) {
		return renewed
	}
	renewed, _ = k.renew(ctx, k.first)
	return renewed
}

// fresh reports whether a slot has a certificate for some names that is not yet due.
func (k *Keeper) fresh(ctx context.Context, s *slot, names []string) bool {
	c, now := s.held.Load(), time.Now()
	if !k.fits(c, names...) || now.After(c.ends().Add(-c.third())) {
		return false
	}
	if s.advice.of != c {
		s.advice.of, s.advice.renewAt, s.advice.askAt = c, time.Time{}, c.obtained.Add(min(adviceEvery, c.third()))
	}
	if now.After(s.advice.askAt) {
		s.advice.askAt = now.Add(adviceEvery)
		if at := k.authority.advice(ctx, c.pair.Leaf); !at.IsZero() {
			s.advice.renewAt = at
		}
	}
	return s.advice.renewAt.IsZero() || now.Before(s.advice.renewAt)
}

// renew tries once for a slot's certificate. If it fails, it says whether fewer names might do better.
func (k *Keeper) renew(ctx context.Context, s *slot) (renewed, namesAtFault bool) {
	unreached := k.authority.rehearse(ctx, s.names)
	if unreached != nil && !s.orderBlind(time.Now()) {
		if s.unreachedFor(time.Now()) >= quietFor {
			k.complain(ctx, s, unreached)
		}
		return false, true
	}
	c, err := k.order(ctx, s)
	if err != nil {
		if unreached == nil {
			s.failed(time.Now(), kindOf(err))
		}
		s.complaints = rate.Sometimes{Interval: time.Minute} // orders are few, and the authority's reason is news
		k.complain(ctx, s, errors.Join(err, unreached))
		return false, kindOf(err) != unanswered
	}
	s.adopt(c)
	s.pacing = pacing{next: time.Now().Add(min(adviceEvery, c.third()))} // a clock that is far ahead finds each new one due
	k.log.Info("got a certificate", "names", s.names, "until", c.ends())
	return true, false
}

func (k *Keeper) order(ctx context.Context, s *slot) (*certificate, error) {
	old, directory := s.held.Load(), k.authority.config.Directory
	var replaces *x509.Certificate
	if old != nil && old.directory == directory {
		replaces = old.pair.Leaf
	}
	keyAndChain, err := k.authority.order(ctx, s.names, replaces)
	if err != nil {
		return nil, err
	}
	obtained := time.Now()
	if old = s.held.Load(); old != nil && obtained.Sub(old.obtained) < time.Millisecond { // the clock has been set back
		obtained = old.obtained.Add(time.Millisecond)
	}
	return newCertificate(keyAndChain, obtained, directory)
}

func (k *Keeper) complain(ctx context.Context, s *slot, why error) {
	if ctx.Err() != nil {
		return
	}
	s.complaints.Do(func() {
		if ends, _ := k.Status(); !k.Lacking(time.Now()) {
			k.log.Warn("no new certificate yet; going on with the one that is held", "names", s.names, "until", ends, "error", why)
		} else {
			k.log.Error("there is no valid certificate yet, so nobody can connect by TLS", "names", s.names, "error", why)
		}
	})
}
