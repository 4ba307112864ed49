package server

import (
	"context"
	"crypto/tls"
	"maps"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/connlimit"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/tcp"
	"github.com/steadycast/steadycast/internal/transport/throttle"
)

const (
	// requestLimit is how long a request may take to arrive: enough for an offer
	// on a link that barely carries the base layer.
	requestLimit = 10 * time.Second
	answerLimit  = 3 * requestLimit
	// headerLimit leaves room to read a token that is well over token.MaxSize, and so to say what is wrong with it.
	headerLimit = 32 << 10
	// connectionLimit bounds the memory that connections take. One network gets an
	// eighth of it, which is several for each viewer in an office of 400.
	connectionLimit = 16384
	addressLimit    = connectionLimit / 8
	// One network may make requestRate requests a second, after a burst that lets
	// that office load the page together. A connection counts as several, for its TLS.
	requestRate, requestBurst = 500, 8000
	connectionCost            = 4
	// The player's module is half a megabyte at best, and three for a client that takes no compression.
	// One network may fetch downloadRate bytes a second, after a burst that gives that office the module.
	downloadRate, downloadBurst = 25 << 20, 512 << 20
	// An offer over largeOffer takes milliseconds to read, and browsers' are smaller. All networks
	// together may have so many read a second, a local proxy's too, and wait for at most largeOfferWait.
	largeOffer                      = 16 << 10
	largeOfferRate, largeOfferBurst = 25, 25
	largeOfferWait                  = 5 * time.Second
	// So many requests a second are passed on to other relays, where they must not use up this one's requestRate.
	passOnRate, passOnBurst = 30, 600
)

// crowd keeps any one network from taking all the connections, or the CPU that video needs.
type crowd struct {
	mu       sync.Mutex
	open     *connlimit.Table[net.Conn]
	subflows *connlimit.Table[net.Conn]
	networks map[netip.Prefix]*network

	handshakes *throttle.Slots

	subflowPasses sync.Map // the token.Pass of each, by its net.Conn

	largeOffers, passedOn, renewalsPassedOn, firstPulls *rate.Limiter
}

// network is the addresses that one client can be taken to command.
type network struct {
	connections, limit int
	budget, downloads  *rate.Limiter
	ranked             time.Time     // its newest TLS handshake
	spacing            time.Duration // of those ranks
}

func newCrowd() *crowd {
	return &crowd{
		open: connlimit.New[net.Conn](connectionLimit), subflows: connlimit.New[net.Conn](subflowLimit), networks: map[netip.Prefix]*network{},
		largeOffers: rate.NewLimiter(largeOfferRate, largeOfferBurst), passedOn: rate.NewLimiter(passOnRate, passOnBurst),
		renewalsPassedOn: rate.NewLimiter(passOnRate, passOnBurst), handshakes: throttle.New(transport.Cores()),
		firstPulls: rate.NewLimiter(firstPullRate, firstPullBurst),
	}
}

// addressOf returns the IP address in a connection's or a request's RemoteAddr.
func addressOf(remote string) netip.Addr {
	address, _ := netip.ParseAddrPort(remote)
	return address.Addr().Unmap()
}

// isProxy reports whether requests from an address are taken to come through a proxy on this machine.
func isProxy(ip netip.Addr) bool {
	return ip == netip.IPv6Loopback() || ip == netip.AddrFrom4([4]byte{127, 0, 0, 1})
}

func (c *crowd) network(remote string) *network {
	ip := addressOf(remote)
	prefix := connlimit.Client(ip)
	if c.networks[prefix] == nil {
		c.networks[prefix] = &network{
			limit: addressLimit, spacing: handshakeSpacing,
			budget: rate.NewLimiter(requestRate, requestBurst), downloads: rate.NewLimiter(downloadRate, downloadBurst),
		}
		// A proxy on this machine speaks for everybody. What it sends for a client that it names is charged to that one.
		if isProxy(ip) {
			c.networks[prefix] = &network{limit: math.MaxInt, budget: rate.NewLimiter(rate.Inf, 0), downloads: rate.NewLimiter(rate.Inf, 0)}
		}
	}
	return c.networks[prefix]
}

// track is an http.Server's ConnState. It closes a connection that is over its network's
// limits. When the relay has too many, it closes one of whoever has most. A WebSocket
// leaves the count: it is closed at once, or is a session, which nobody may evict, or is counted as a subflow.
func (c *crowd) track(conn net.Conn, state http.ConnState) {
	if state == http.StateActive || state == http.StateIdle {
		endHandshake(conn)
		// An answer that the kernel has taken has as long to be delivered as one has to be written.
		var patience time.Duration
		if state == http.StateIdle {
			patience = answerLimit
		}
		tcp.GiveUpAfter(conn, patience)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	remote := conn.RemoteAddr().String()
	from := c.network(remote)
	if state != http.StateNew {
		from.connections--
		c.open.Remove(conn)
		return
	}
	from.connections++
	if from.connections > from.limit || !from.budget.AllowN(time.Now(), connectionCost) {
		conn.Close()
		return
	}
	c.beginHandshake(conn, from)
	if evicted, full := c.open.Add(conn, addressOf(remote)); full {
		if secure, ok := evicted.(*tls.Conn); ok {
			evicted = secure.NetConn() // TLS would wait to say goodbye
		}
		evicted.Close()
	}
}

// sender returns the network that a request is charged to: the one that a proxy on this machine names, if it does.
func (c *crowd) sender(r *http.Request) *network {
	if client := forwardedFor(r); client.IsValid() {
		return c.network(client.String())
	}
	return c.network(r.RemoteAddr)
}

// attribute counts a connection from a proxy on this machine as its client's, so that whoever holds most through it gives way. Hold c.mu.
func (c *crowd) attribute(r *http.Request) {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	if client := forwardedFor(r); client.IsValid() && c.open.Remove(conn) {
		c.open.Add(conn, client.Addr())
	}
}

// pace makes requests wait for their network's budget. To refuse one would cost as
// much as to serve it, and bring the next at once. But through a proxy, nothing else bounds how many wait.
func (c *crowd) pace(next http.Handler) http.Handler {
	const longestWait = 2 * addressLimit * time.Second / requestRate
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.mu.Lock()
		c.attribute(r)
		turn := c.sender(r).budget.Reserve()
		wait := turn.Delay()
		if wait > longestWait {
			turn.Cancel()
		}
		if c.mu.Unlock(); wait > longestWait {
			panic(http.ErrAbortHandler)
		}
		time.Sleep(wait)
		if !c.queue(r) {
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(w, r)
	})
}

// paceDownloads makes what a handler writes wait for its network's budget.
func (c *crowd) paceDownloads(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.mu.Lock()
		downloads := c.sender(r).downloads
		c.mu.Unlock()
		next.ServeHTTP(pacedWriter{w, downloads}, r)
	})
}

type pacedWriter struct {
	http.ResponseWriter
	pace *rate.Limiter
}

func (w pacedWriter) Write(b []byte) (int, error) {
	time.Sleep(w.pace.ReserveN(time.Now(), len(b)).Delay()) // files are written 32 KB at a time, so under 3 s
	return w.ResponseWriter.Write(b)
}

// Unwrap lets a handler set its own deadline.
func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// awaitTurn waits until an offer of that size may be read, or says why it may not.
func (c *crowd) awaitTurn(ctx context.Context, size int) *problem {
	if size <= largeOffer {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, largeOfferWait)
	defer cancel()
	if c.largeOffers.Wait(ctx) != nil {
		return refuse(http.StatusServiceUnavailable, "too many offers of over %d KB are waiting; offer fewer codecs, or try again in a moment", largeOffer>>10)
	}
	return nil
}

// sweep forgets the networks that have left, and owe nothing.
func (c *crowd) sweep(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.networks, func(_ netip.Prefix, s *network) bool {
		return s.connections == 0 && s.budget.TokensAt(now) >= float64(s.budget.Burst()) && s.downloads.TokensAt(now) >= float64(s.downloads.Burst())
	})
}
