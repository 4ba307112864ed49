// Package bus is a session.Bus on NATS.
//
// A relay's loop must never wait for NATS, whose client writes to its socket
// under a lock. So the loop only leaves requests here, and a goroutine makes them.
package bus

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"golang.org/x/time/rate"
)

const (
	// prefix keeps apart from others on a NATS cluster that is shared.
	prefix = "steadycast."
	// queued bounds the messages waiting, in each direction.
	queued = 4096
	// ping is how soon a silent server is noticed: after three of these.
	ping = time.Second
	// askAgain is how long after NATS has refused a subscription they are all made anew.
	askAgain = 3 * time.Second
)

// Config says how to reach NATS.
type Config struct {
	// Embedded is used if it is set, and otherwise URLs, with Credentials, a
	// .creds file, if that is set.
	Embedded    *Embedded
	URLs        []string
	Credentials string
	// Key, if set, signs every message, and those that it has not signed are ignored.
	Key []byte
	// OtherKey, if set, is accepted too.
	OtherKey []byte
	// Heard is given each message to keep, and returns false if it had no room.
	Heard func(subject string, message []byte) bool
	Log   *slog.Logger
	// WaitUntil, if set, is when Connect stops waiting for a server that does not answer.
	WaitUntil time.Time
}

// Stats is what a Bus has done.
type Stats struct {
	Connected   bool
	Sent, Heard uint64
	// Dropped for want of room, or because NATS was away.
	Unsent, Unheard uint64
	// Unsigned were ignored, for want of the Key's signature.
	Unsigned uint64
}

// Bus is a connection to NATS that mends itself. Its methods never wait.
type Bus struct {
	conn          *nats.Conn // nil until tried is closed, and after that if the Config was wrong
	dialer        dialer
	signer, other signer
	// While the client seeks a server it holds its lock, for as long as DNS takes to fail.
	reached    atomic.Bool
	tried      chan struct{}
	out, in    chan *nats.Msg
	changed    chan struct{}
	refused    chan struct{}
	stop       chan struct{}
	goroutines sync.WaitGroup

	// Subscriptions are state and not a queue, so that none is ever dropped.
	mu      sync.Mutex
	changes map[string]bool // the subjects newly wanted

	sent, heard, unsent, unheard, unsigned atomic.Uint64
}

var errNoURL = errors.New("an address is no URL; in a password or a token, write / as %2F, ? as %3F, # as %23, a comma as %2C and % as %25; in a list, give each its scheme")

// secretPassesForHost reports whether a token ends the host's part of an address early. It would be looked up, and logged.
func secretPassesForHost(address string) bool {
	if _, rest, ok := strings.Cut(address, "://"); ok {
		address = rest
	}
	return strings.ContainsAny(address[:strings.LastIndexByte(address, '@')+1], "/?#")
}

// secretIsSplit reports whether a list reads as one address with a comma in its token: a later part has an @, and no scheme.
func secretIsSplit(addresses []string) bool {
	for i := 1; i < len(addresses); i++ {
		if strings.Contains(addresses[i], "@") && !strings.Contains(addresses[i], "://") {
			return true
		}
	}
	return false
}

// Connect returns a Bus even if NATS is down, since video does not need it.
func Connect(c Config) (*Bus, error) {
	addresses := strings.FieldsFunc(strings.Join(c.URLs, ","), func(r rune) bool { return r == ',' })
	if slices.ContainsFunc(addresses, secretPassesForHost) || secretIsSplit(addresses) {
		return nil, fmt.Errorf("NATS: %w", errNoURL)
	}
	b := &Bus{
		out: make(chan *nats.Msg, queued), in: make(chan *nats.Msg, queued), refused: make(chan struct{}, 1),
		changed: make(chan struct{}, 1), stop: make(chan struct{}), tried: make(chan struct{}), changes: map[string]bool{}, signer: c.Key, other: c.OtherKey,
	}
	// The client gives each silent server two seconds before it returns. A mistake it reports at once.
	var err error
	go func() {
		defer close(b.tried)
		b.conn, err = nats.Connect(strings.Join(c.URLs, ","), b.options(c)...)
		if _, quotes := errors.AsType[*url.Error](err); quotes { // the address, and so its password
			err = errNoURL
		}
	}()
	var impatient <-chan time.Time
	if !c.WaitUntil.IsZero() {
		impatient = time.After(time.Until(c.WaitUntil))
	}
	select {
	case <-b.tried:
		if err != nil {
			return nil, fmt.Errorf("NATS: %w", err)
		}
		b.goroutines.Go(b.send)
	case <-impatient:
		b.goroutines.Go(func() {
			if b.discardUntilTried(); err != nil {
				c.Log.Error("cannot use NATS; video goes on without it", "error", err)
			} else {
				b.send()
			}
		})
	}
	b.goroutines.Go(func() { b.receive(c.Heard, c.Log) })
	return b, nil
}

// discardUntilTried drops what is published meanwhile, which would be stale by then.
func (b *Bus) discardUntilTried() {
	for {
		select {
		case <-b.out:
			b.unsent.Add(1)
		case <-b.tried:
			return
		}
	}
}

func (b *Bus) options(c Config) []nats.Option {
	complaints, refusals := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	options := []nats.Option{
		nats.Name("steadycast"), nats.NoEcho(), nats.NoCallbacksAfterClientClose(),
		nats.RetryOnFailedConnect(true), nats.MaxReconnects(-1), nats.IgnoreAuthErrorAbort(),
		nats.ReconnectWait(250 * time.Millisecond), nats.ReconnectJitter(250*time.Millisecond, 250*time.Millisecond),
		nats.PingInterval(ping), nats.MaxPingsOutstanding(2), nats.FlusherTimeout(2 * ping),
		nats.ReconnectBufSize(-1), // soft state that waited out an outage is wrong
		nats.SetCustomDialer(&b.dialer),
		nats.DisconnectErrHandler(func(_ *nats.Conn, err error) {
			b.reached.Store(false)
			c.Log.Warn("lost NATS; video goes on without it", "error", err)
		}),
		nats.ConnectHandler(func(*nats.Conn) { b.reached.Store(true) }),
		nats.ReconnectErrHandler(func(_ *nats.Conn, err error) {
			complaints.Do(func() { c.Log.Warn("cannot reach NATS; video goes on without it", "error", err) })
		}),
		nats.ReconnectHandler(func(conn *nats.Conn) {
			b.reached.Store(true)
			c.Log.Info("reached NATS", "server", conn.ConnectedAddr()) // its URL may have a token in the place of a user, which redaction leaves
		}),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) {
			if err == nats.ErrSlowConsumer {
				b.unheard.Add(1)
				return
			}
			if !refusesSubscription(err) {
				c.Log.Warn("NATS", "error", err)
				return
			}
			refusals.Do(func() { c.Log.Warn("NATS refuses a subscription; still trying", "error", err) })
			select {
			case b.refused <- struct{}{}:
			default:
			}
		}),
	}
	if c.Embedded != nil {
		return append(options, c.Embedded.access()...)
	}
	if c.Credentials != "" {
		options = append(options, nats.UserCredentials(c.Credentials))
	}
	return options
}

func refusesSubscription(err error) bool {
	return errors.Is(err, nats.ErrMaxSubscriptionsExceeded) || errors.Is(err, nats.ErrPermissionViolation) && strings.Contains(err.Error(), "for Subscription")
}

// Subscribe implements session.Bus.
func (b *Bus) Subscribe(subject string) { b.change(subject, true) }

// Unsubscribe implements session.Bus.
func (b *Bus) Unsubscribe(subject string) { b.change(subject, false) }

func (b *Bus) change(subject string, wanted bool) {
	b.mu.Lock()
	b.changes[subject] = wanted
	b.mu.Unlock()
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// Publish implements session.Bus.
func (b *Bus) Publish(subject string, message []byte) {
	select {
	case b.out <- &nats.Msg{Subject: prefix + subject, Data: bytes.Clone(message)}:
	default:
		b.unsent.Add(1)
	}
}

// Stats returns what the Bus has done.
func (b *Bus) Stats() Stats {
	return Stats{b.reached.Load(), b.sent.Load(), b.heard.Load(), b.unsent.Load(), b.unheard.Load(), b.unsigned.Load()}
}

// Close ends the connection, after sending what is waiting if it can.
func (b *Bus) Close() {
	const patience = 200 * time.Millisecond
	defer b.reached.Store(false)
	close(b.stop)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		b.goroutines.Wait()
		b.dialer.spare()
		b.conn.Close()
	}()
	for {
		select {
		case <-closed:
			return
		case <-time.After(patience):
			if !b.reached.Load() { // nothing could be sent anyway
				return
			}
		}
	}
}

func (b *Bus) send() {
	subscriptions := map[string]*nats.Subscription{}
	var again <-chan time.Time
	for {
		select {
		case <-b.refused:
			if again == nil {
				again = time.After(askAgain)
			}
		case <-again:
			again = nil
			b.renew(subscriptions)
		case <-b.changed:
			b.resubscribe(subscriptions)
		case message := <-b.out:
			b.resubscribe(subscriptions) // so that who subscribes and then asks hears the answer
			b.publish(message)
		case <-b.stop:
			for range len(b.out) {
				b.publish(<-b.out)
			}
			return
		}
	}
}

func (b *Bus) publish(message *nats.Msg) {
	b.signer.sign(message)
	if b.conn.PublishMsg(message) != nil {
		b.unsent.Add(1)
	} else {
		b.sent.Add(1)
	}
}

func (b *Bus) resubscribe(subscriptions map[string]*nats.Subscription) {
	b.mu.Lock()
	changes := maps.Clone(b.changes)
	clear(b.changes)
	b.mu.Unlock()
	for subject, wanted := range changes {
		switch s := subscriptions[subject]; {
		case s != nil && !wanted:
			_ = s.Unsubscribe() // fails only if the connection is closed
			delete(subscriptions, subject)
		case s == nil && wanted:
			// The client subscribes again by itself after a reconnection.
			if s, err := b.conn.ChanSubscribe(prefix+subject, b.in); err == nil {
				subscriptions[subject] = s
			}
		}
	}
}

// renew makes every subscription again. The server has forgotten those that it refused, and the client would repeat them only at a reconnection.
func (b *Bus) renew(subscriptions map[string]*nats.Subscription) {
	for subject, old := range subscriptions {
		_ = old.Unsubscribe() // like the next, it fails only if the connection is closed
		if s, err := b.conn.ChanSubscribe(prefix+subject, b.in); err == nil {
			subscriptions[subject] = s
		}
	}
}

func (b *Bus) receive(heard func(string, []byte) bool, log *slog.Logger) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case message := <-b.in:
			if !b.signer.signed(message) && (b.other == nil || !b.other.signed(message)) {
				b.unsigned.Add(1)
				complaints.Do(func() {
					log.Warn("ignoring messages on NATS that are not signed with this cluster's secret; they may be an older relay's")
				})
			} else if heard(strings.TrimPrefix(message.Subject, prefix), message.Data) {
				b.heard.Add(1)
			} else {
				b.unheard.Add(1)
			}
		case <-b.stop:
			return
		}
	}
}
