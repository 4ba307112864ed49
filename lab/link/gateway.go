package link

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/netem"
)

// largestBody bounds the bodies that are read whole, to be rewritten.
const largestBody = 16 << 20

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Gateway is one client's way out. As an http.RoundTripper it takes requests
// across its path, and steers the WebRTC sessions that they make across it too.
// Set its fields before first use.
type Gateway struct {
	Path *Path
	// Beyond, if set, returns the links between Path and a server. They face the server, and the last is next to it.
	Beyond func(server string) []*Link
	// Publishes says that TCP toward the server goes the way of the video. For
	// UDP, each answer tells.
	Publishes bool
	// Cut, if set, reports whether packets to or from a server are being lost at
	// its door. The server is named by the host and port of its URL.
	Cut func(server string, heading Heading) bool
	// Watch, if set, is shown each request that is answered with SDP, and may
	// return a Tap for that session.
	Watch func(request *http.Request, answer string) Tap
	// Dropped, if set, is told of each packet that a link drops in the video's
	// direction, with the offer that made its session. TCP's packets have none.
	// It must not block.
	Dropped func(at units.Instant, why netem.Verdict, offer *http.Request)
	// WatchUpgrade, if set, is told of each connection that a server turns into a
	// WebSocket, and may return a Tap for the binary messages that the server writes to it.
	WatchUpgrade func(server, target string) Tap
	// Mirror, if set, takes its connections across on the kernel's TCP. A WebSocket's Tap then
	// sees each message as it leaves the server's kernel, and nil for each retransmission.
	Mirror *Mirror
	// BlocksUDP makes it a hotel's network, from which only a server's HTTP port can be reached.
	BlocksUDP bool
	// LargestUDP, if set, loses every longer datagram without a word, as a path with too small an MTU does.
	LargestUDP int
	// Resolve, if set, turns a server's host and port into the TCP address to
	// connect to. With the empty string, the connection is refused.
	Resolve func(server string) string
	// Bound, if set, is told each address at which a server will see the client.
	Bound func(netip.AddrPort)
	// Loopback keeps sessions to loopback addresses, which Firefox must have been told to use.
	Loopback bool

	mu      sync.Mutex
	public  netip.Addr
	http    *http.Transport
	tunnels map[*tunnel]bool

	webSockets sync.Map // its keys are the streams that carry one
}

// Rebind moves the client's sessions to new ports, as a NAT or a handover does.
// Servers on loopback see it at public from now on, where the system allows it.
func (g *Gateway) Rebind(public netip.Addr) {
	if !public.IsLoopback() || !local(public) {
		public = netip.Addr{}
	}
	g.mu.Lock()
	g.public = public
	var tunnels []*tunnel
	for t := range g.tunnels {
		tunnels = append(tunnels, t)
	}
	g.mu.Unlock()
	for _, t := range tunnels {
		t.rebind()
	}
	for s := range g.webSockets.Range {
		s.(*stream).rebind()
	}
	g.CloseIdleConnections()
}

// CloseIdleConnections is what an http.Client calls for its own of that name.
func (g *Gateway) CloseIdleConnections() { g.transport().CloseIdleConnections() }

// source returns the address from which to reach server. The zero Addr is any.
func (g *Gateway) source(server netip.Addr) netip.Addr {
	g.mu.Lock()
	defer g.mu.Unlock()
	if server.IsLoopback() && server.Is4() {
		return g.public
	}
	return netip.Addr{}
}

// ways returns the directions to and from the server, for a client that sends
// video or one that gets it.
func (g *Gateway) ways(server string, publishes bool, offer *http.Request) (up, down *way) {
	forward, reverse := g.Path.forward, g.Path.reverse
	if g.Dropped != nil {
		forward.dropped = func(at units.Instant, why netem.Verdict) { g.Dropped(at, why, offer) }
	}
	if up, down = &reverse, &forward; publishes {
		up, down = down, up
	}
	if g.Beyond != nil {
		for _, l := range g.Beyond(server) {
			up.lanes, down.lanes = slices.Concat(up.lanes, []*lane{l.forward}), slices.Concat([]*lane{l.reverse}, down.lanes)
		}
	}
	return up, down
}

func (g *Gateway) cuts(server string, heading Heading) bool {
	return g.Cut != nil && g.Cut(server, heading)
}

func (g *Gateway) transport() *http.Transport {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.http == nil {
		g.http = &http.Transport{DialContext: whip.Eagerly(g.DialContext), IdleConnTimeout: 90 * time.Second}
	}
	return g.http
}

// RoundTrip implements http.RoundTripper.
func (g *Gateway) RoundTrip(request *http.Request) (*http.Response, error) {
	if carriesSDP(request.Header) && request.Body != nil {
		// A server that knew the client's own candidates could go around the link.
		offer, err := readBody(request.Body)
		if err != nil {
			return nil, err
		}
		offer = replaceCandidates(offer, netip.AddrPort{})
		request = request.Clone(request.Context())
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(offer)), nil }
		request.Body, _ = request.GetBody()
		request.ContentLength = int64(len(offer))
	}
	response, err := g.transport().RoundTrip(request)
	if err != nil {
		return nil, err
	}
	// So could a client that was told of a TURN server.
	if strings.Contains(strings.Join(response.Header.Values("Link"), ","), "ice-server") {
		response.Header.Del("Link")
	}
	if !carriesSDP(response.Header) || response.StatusCode/100 != 2 {
		return response, nil
	}
	answer, err := readBody(response.Body)
	if err == nil && strings.Contains(answer, candidatePrefix) {
		answer, err = g.divert(request, answer)
	}
	if err != nil {
		return nil, fmt.Errorf("link: %w", err)
	}
	setBody(response, answer)
	return response, nil
}

// divert opens a tunnel to an answer's best candidate, and returns the answer
// with the tunnel in the candidates' place.
func (g *Gateway) divert(request *http.Request, answer string) (string, error) {
	server, err := bestCandidate(answer)
	if err != nil {
		return "", err
	}
	inner, err := listen(g.innerAddress(request, server.Addr()))
	if err != nil {
		return "", err
	}
	t := &tunnel{gateway: g, host: hostPort(request.URL), server: server, inner: inner, mappings: map[netip.AddrPort]*mapping{}}
	t.up, t.down = g.ways(t.host, receivesOnly(answer), request)
	if g.Watch != nil {
		t.tap = g.Watch(request, answer)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.tunnels == nil {
		g.tunnels = map[*tunnel]bool{}
	}
	g.tunnels[t] = true
	go func() {
		t.run()
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.tunnels, t)
	}()
	return replaceCandidates(answer, inner.LocalAddr().(*net.UDPAddr).AddrPort()), nil
}

// innerAddress picks where a tunnel listens: where the client reached us, if it
// came from afar, or else at the server's own address, if that is this machine's.
// Firefox will not send to loopback, so it is given some other.
func (g *Gateway) innerAddress(request *http.Request, server netip.Addr) netip.Addr {
	if door, ok := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); ok && !door.IP.IsLoopback() {
		return door.AddrPort().Addr().Unmap()
	}
	if !g.Loopback && strings.Contains(request.UserAgent(), "Firefox/") {
		addresses, _ := net.InterfaceAddrs() // without any, loopback is all there is to try
		for _, address := range addresses {
			if own, err := netip.ParsePrefix(address.String()); err == nil && own.Addr().Is4() && own.Addr().IsGlobalUnicast() {
				return own.Addr()
			}
		}
	}
	if local(server) {
		return server
	}
	return loopback
}

func hostPort(u *url.URL) string {
	switch {
	case u.Port() != "":
		return u.Host
	case u.Scheme == "https":
		return u.Host + ":443"
	}
	return u.Host + ":80"
}

func carriesSDP(header http.Header) bool {
	kind := header.Get("Content-Type")
	return strings.HasPrefix(kind, "application/sdp") || strings.HasPrefix(kind, "application/trickle-ice-sdpfrag")
}

func readBody(body io.ReadCloser) (string, error) {
	defer body.Close()
	text, err := io.ReadAll(http.MaxBytesReader(nil, body, largestBody))
	return string(text), err
}

func setBody(response *http.Response, text string) {
	response.Body, response.ContentLength = io.NopCloser(strings.NewReader(text)), int64(len(text))
	response.Header.Set("Content-Length", strconv.Itoa(len(text)))
}
