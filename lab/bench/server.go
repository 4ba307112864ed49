package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	relay "github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/whip"
)

const cameraMark = "{camera}"

// server is the process under load.
type server struct {
	pid   int
	admin string
	stop  func()
}

// findServer starts our relay or finds the other server, and tells b how to reach it.
func (b *bench) findServer(ctx context.Context) (*server, error) {
	connections := &http.Transport{MaxIdleConnsPerHost: 16}
	if f := b.Foreign; f != nil {
		u, err := url.Parse(f.WHEP)
		if err != nil {
			return nil, err
		}
		b.relay = session.Address(u.Scheme + "://" + u.Host)
		b.signal = whip.NewDialer(readdresser{f, connections}, func(session.Request) string { return f.Token }).Signal
		return &server{pid: f.PID, stop: connections.CloseIdleConnections}, nil
	}

	const anyPort = "127.0.0.1:0"
	capacity := cmp.Or(b.Capacity, 2*len(b.scenario.Viewers)) // room for a dead neighbour's
	command := exec.Command(b.Command[0], slices.Concat(b.Command[1:], []string{
		"relay", "--open", "--announce", "--log-level=error", "--capacity=" + strconv.Itoa(capacity),
		"--listen=" + anyPort, "--udp=" + anyPort, "--admin=" + anyPort,
	})...)
	command.Stderr = b.Progress
	dieWithParent(command)
	if b.Cores > 0 {
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(b.Cores))
	}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the relay: %w", err)
	}
	s := &server{pid: command.Process.Pid, stop: sync.OnceFunc(func() {
		connections.CloseIdleConnections()
		_ = command.Process.Kill() // fails only if it has ended
		_ = command.Wait()
	})}
	var addrs relay.Addrs
	if err = json.NewDecoder(output).Decode(&addrs); err == nil {
		err = awaitReady(ctx, &http.Client{Transport: connections}, addrs.URL)
	}
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("the relay did not start: %w", err)
	}
	b.relay, s.admin = addrs.URL, addrs.Admin
	b.signal = whip.NewDialer(connections, func(session.Request) string { return "" }).Signal
	return s, nil
}

func awaitReady(ctx context.Context, client *http.Client, relay session.Address) error {
	for {
		response, err := client.Get(string(relay) + "/readyz")
		if err != nil {
			return err
		}
		response.Body.Close()
		if response.StatusCode == http.StatusOK {
			return nil
		}
		if !sleepUntil(ctx, transport.Now().Add(50*time.Millisecond)) {
			return context.Cause(ctx)
		}
	}
}

// profile saves the relay's CPU profile, and says how that went.
func (s *server) profile(ctx context.Context, length time.Duration, file string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", s.admin, length/time.Second), nil)
	var response *http.Response
	if err == nil {
		response, err = http.DefaultClient.Do(request)
	}
	var profile []byte
	if err == nil {
		defer response.Body.Close()
		profile, err = io.ReadAll(response.Body)
	}
	if err == nil {
		err = os.WriteFile(file, profile, 0o666)
	}
	if err != nil {
		return "no profile: " + err.Error()
	}
	return "wrote " + file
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
