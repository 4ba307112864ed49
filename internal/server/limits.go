package server

import (
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// requestLimit is how long a request may take to arrive: enough for an offer
	// on a link that barely carries the base layer.
	requestLimit = 10 * time.Second
	headerLimit  = 16 << 10
	// connectionLimit bounds the memory that connections take. One site gets an
	// eighth of it, which is several for each viewer in an office of 400.
	connectionLimit = 16384
	addressLimit    = connectionLimit / 8
	// One site may make requestRate requests a second, after a burst that lets
	// that office load the page together. A connection counts as several, for its TLS.
	requestRate, requestBurst = 500, 8000
	connectionCost            = 4
)

// crowd keeps any one site from taking all the connections, or the CPU that video needs.
type crowd struct {
	mu    sync.Mutex
	total int
	sites map[netip.Prefix]*site
}

// site is the addresses that one client can be taken to command.
type site struct {
	connections, limit int
	budget             *rate.Limiter
}

func newCrowd() *crowd { return &crowd{sites: map[netip.Prefix]*site{}} }

func (c *crowd) site(remote string) *site {
	address, _ := netip.ParseAddrPort(remote)
	ip := address.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	if c.sites[prefix] == nil {
		c.sites[prefix] = &site{limit: addressLimit, budget: rate.NewLimiter(requestRate, requestBurst)}
		// A proxy on this machine speaks for everybody, and must do its own limiting.
		if ip == netip.IPv6Loopback() || ip == netip.AddrFrom4([4]byte{127, 0, 0, 1}) {
			c.sites[prefix] = &site{limit: connectionLimit, budget: rate.NewLimiter(rate.Inf, 0)}
		}
	}
	return c.sites[prefix]
}

// track is an http.Server's ConnState. It closes connections that are over a limit.
func (c *crowd) track(conn net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.site(conn.RemoteAddr().String())
	if state == http.StateClosed {
		c.total, from.connections = c.total-1, from.connections-1
		return
	}
	c.total, from.connections = c.total+1, from.connections+1
	if c.total > connectionLimit || from.connections > from.limit || !from.budget.AllowN(time.Now(), connectionCost) {
		conn.Close()
	}
}

// pace makes requests wait for their site's budget. To refuse one would cost as
// much as to serve it, and bring the next at once.
func (c *crowd) pace(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c.mu.Lock()
		turn := c.site(r.RemoteAddr).budget.Reserve()
		c.mu.Unlock()
		time.Sleep(turn.Delay()) // at most addressLimit / requestRate
		next.ServeHTTP(w, r)
	})
}

// sweep forgets the sites that have left, and owe nothing.
func (c *crowd) sweep(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.sites, func(_ netip.Prefix, s *site) bool {
		return s.connections == 0 && s.budget.TokensAt(now) >= float64(s.budget.Burst())
	})
}
