package bench

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/cluster"
	"github.com/steadycast/steadycast/lab/crowd"
)

const cameraMark = "{camera}"

// server is the processes under load.
type server struct {
	pids        []int
	started     cluster.Cluster
	unpin       func()               // nil unless they have cores of their own
	credentials *cluster.Credentials // nil unless it is secure
	dir         string               // that holds their files
}

// findServer starts our relays or finds the other server, and tells b how to reach them.
func (b *bench) findServer(ctx context.Context) (err error) {
	s := &server{}
	b.server = s
	defer func() {
		if err != nil {
			s.stop()
		}
	}()
	if f := b.Foreign; f != nil {
		u, err := url.Parse(f.WHEP)
		if err != nil {
			return err
		}
		s.pids, b.relays = []int{f.PID}, []session.Address{session.Address(u.Scheme + "://" + u.Host)}
		return nil
	}
	access := []string{"--open"}
	if b.Secure {
		if s.dir, err = os.MkdirTemp("", "steadycast-bench"); err != nil {
			return err
		}
		if s.credentials, err = cluster.NewCredentials(s.dir, b.address()); err != nil {
			return err
		}
		access = s.credentials.Flags
	}
	capacity := cmp.Or(b.Capacity, max(2*len(b.scenario.Viewers)/b.Relays, 1)) // room for a dead neighbour's
	ours := cluster.Options{
		Command: b.Command, Relays: b.Relays, Host: b.address().String(), Log: b.Progress,
		Flags: append(access, "--log-level=error", "--capacity="+strconv.Itoa(capacity)),
	}
	if b.Secure {
		ours.TLS = s.credentials.Client
	}
	if b.Loops > 0 {
		ours.Flags = append(ours.Flags, "--loops="+strconv.Itoa(b.Loops))
	}
	start := func() (err error) {
		s.started, err = cluster.Start(ctx, ours)
		return err
	}
	if b.Cores > 0 {
		s.unpin, err = apart(b.Cores, start)
	} else {
		err = start()
	}
	for _, relay := range s.started {
		s.pids, b.relays = append(s.pids, relay.Pid), append(b.relays, relay.URL)
	}
	return err
}

// dialer returns one that makes each offer on a new connection, as separate clients do.
// If apart is set, each connection has an address of its own, since a relay rations the offers of any one.
func (s *server) dialer(f *Foreign, forged bool, apart net.IP) *whip.Dialer {
	connections := &http.Transport{DisableKeepAlives: true}
	if apart != nil {
		connections.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: crowd.NewAddress(apart)}}).DialContext(ctx, network, address)
		}
	}
	switch {
	case f != nil:
		return whip.NewDialer(readdresser{f, connections}, func(session.Request) string { return f.Token })
	case s.credentials == nil:
		return whip.NewDialer(connections, func(session.Request) string { return "" })
	}
	issuer := s.credentials
	if connections.TLSClientConfig = issuer.Client; forged {
		issuer = cluster.Forged()
	}
	return whip.NewDialer(connections, issuer.Token)
}

func (s *server) stop() {
	s.started.Stop()
	_ = os.RemoveAll(s.dir)
	if s.unpin != nil {
		s.unpin()
	}
}

func (s *server) usage() (usage, error) {
	sum := usage{at: transport.Now()}
	for _, pid := range s.pids {
		u, err := readUsage(pid)
		if err != nil {
			return sum, err
		}
		sum.user, sum.kernel, sum.resident = sum.user+u.user, sum.kernel+u.kernel, sum.resident+u.resident
	}
	return sum, nil
}

// save copies a page of the first relay's admin port to a file. The figures stand without it.
func (b *bench) save(ctx context.Context, page, file string) {
	content, err := cluster.Page(ctx, b.server.started[0].Admin, page)
	if err == nil {
		err = os.WriteFile(file, content, 0o666)
	}
	if err != nil {
		b.say("could not write %s: %v", file, err)
	}
}

// readdresser sends offers to another server's URLs in place of ours.
type readdresser struct {
	*Foreign
	next http.RoundTripper
}

// RoundTrip implements http.RoundTripper.
func (r readdresser) RoundTrip(request *http.Request) (*http.Response, error) {
	for role, template := range map[session.Role]string{session.Publish: r.WHIP, session.Watch: r.WHEP} {
		if camera, ok := strings.CutPrefix(request.URL.Path, whip.Prefix(role)); ok && request.Method == http.MethodPost {
			target, err := url.Parse(strings.ReplaceAll(template, cameraMark, camera))
			if err != nil {
				return nil, err
			}
			request = request.Clone(request.Context())
			request.URL, request.Host = target, target.Host
			break
		}
	}
	return r.next.RoundTrip(request)
}
