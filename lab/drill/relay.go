package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/internal/server"
)

// A drill and each of its relays talk in lines of JSON: settings and then
// orders one way, and bulletins the other.

type settings struct {
	URL, UDP   string
	Peers      []string
	Proxy      string // for HTTP to the peers
	NATS       string
	Secret     token.Secret
	Capacity   int
	Loops      int // to spread sessions over from the first, if more than one
	Zone       string
	Edge       string
	Upstream   []string // for an Edge
	Sites      site.List
	ClockError time.Duration
	Asymmetry  wayback.Asymmetry
	MaxDelay   time.Duration
}

type order struct {
	MoreLag time.Duration // for viewers' reports; negative to take it back
}

type bulletin struct {
	Addrs   server.Addrs
	Ready   bool
	Viewers []relay.ViewerState
}

const bulletinEvery = 250 * time.Millisecond

// ServeRelay is the whole of a relay's process in a drill. It runs the server
// that ships, with the lab's two additions: a baseline policy, and feedback that
// can be made slow. It drains when ctx ends, and stops when its input does.
func ServeRelay(ctx context.Context, policy feed.NewPolicy, input io.Reader, output io.Writer) error {
	orders := json.NewDecoder(input)
	var s settings
	if err := orders.Decode(&s); err != nil {
		return fmt.Errorf("reading a drill's settings: %w; only `steadycast drill` can start this", err)
	}
	probe := new(probe)
	config := server.Config{
		URL: s.URL, UDP: s.UDP, Peers: s.Peers, NATS: []string{s.NATS}, Secret: s.Secret, Capacity: s.Capacity, Open: true,
		Zone: s.Zone, Sites: s.Sites, MaxAsymmetry: s.Asymmetry, MaxDelay: s.MaxDelay, Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	config.Lab.HTTP = &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: s.Proxy})}
	config.Lab.Tap = probe.attach
	config.Lab.Policy, config.Lab.ClockError = policy, s.ClockError
	if s.Loops > 1 {
		config.Loops, config.Lab.Fill = s.Loops, 1
	}
	if taken(s.UDP) {
		config.UDP = ""
	}
	if s.Edge != "" {
		credential, err := s.makeEdge(&config)
		if err != nil {
			return err
		}
		defer credential.Close()
	}
	running, err := server.Start(config)
	if err != nil {
		return err
	}
	go func() {
		for o := (order{}); orders.Decode(&o) == nil; {
			probe.slow(o.MoreLag)
		}
		running.Close()
	}()
	go func() {
		bulletins := json.NewEncoder(output)
		for b, ok := probe.look(); ok; b, ok = probe.look() {
			if b.Addrs = running.Addrs(); bulletins.Encode(b) != nil {
				return
			}
			time.Sleep(bulletinEvery)
		}
	}()
	return running.Wait(ctx)
}

// taken reports whether a port was given to somebody else while a relay was dead.
func taken(address string) bool {
	udp, err := net.ListenPacket("udp", address)
	if err != nil {
		return true
	}
	defer udp.Close()
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return true
	}
	tcp.Close()
	return false
}
