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
	"time"

	relay "github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/token"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/whip"
)

const cameraMark = "{camera}"

// server is the processes under load.
type server struct {
	pids        []int
	started     []*exec.Cmd
	admin       string // of the first
	connections *http.Transport
}

// findServer starts our relays or finds the other server, and tells b how to reach them.
func (b *bench) findServer(ctx context.Context) (*server, error) {
	s := &server{connections: &http.Transport{MaxIdleConnsPerHost: 16}}
	if f := b.Foreign; f != nil {
		u, err := url.Parse(f.WHEP)
		if err != nil {
			return nil, err
		}
		s.pids, b.relays = []int{f.PID}, []session.Address{session.Address(u.Scheme + "://" + u.Host)}
		b.signal = whip.NewDialer(readdresser{f, s.connections}, func(session.Request) string { return f.Token }).Signal
		return s, nil
	}
	b.signal = whip.NewDialer(s.connections, func(session.Request) string { return "" }).Signal
	if err := b.startRelays(ctx, s); err != nil {
		s.stop()
		return nil, fmt.Errorf("a relay did not start: %w", err)
	}
	return s, nil
}

func (b *bench) startRelays(ctx context.Context, s *server) error {
	const anyPort = "127.0.0.1:0"
	capacity := cmp.Or(b.Capacity, max(2*len(b.scenario.Viewers)/b.Relays, 1)) // room for a dead neighbour's
	arguments := slices.Concat(b.Command[1:], []string{
		"relay", "--open", "--announce", "--log-level=error", "--capacity=" + strconv.Itoa(capacity),
		"--listen=" + anyPort, "--udp=" + anyPort, "--admin=" + anyPort,
	})
	if b.Relays > 1 {
		arguments = append(arguments, "--bus-listen="+anyPort, "--secret="+string(token.NewSecret()))
	}
	for range b.Relays {
		command := exec.Command(b.Command[0], arguments...)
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
			return err
		}
		s.started, s.pids = append(s.started, command), append(s.pids, command.Process.Pid)
		var addrs relay.Addrs
		if err := json.NewDecoder(output).Decode(&addrs); err != nil {
			return err
		}
		b.relays, s.admin = append(b.relays, addrs.URL), cmp.Or(s.admin, addrs.Admin)
		arguments = append(arguments, "--bus-routes="+addrs.Bus)
	}
	for _, address := range b.relays {
		if err := awaitReady(ctx, &http.Client{Transport: s.connections}, address); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) stop() {
	s.connections.CloseIdleConnections()
	for _, command := range s.started {
		_ = command.Process.Kill() // fails only if it has ended
		_ = command.Wait()
	}
	s.started = nil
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

// save copies a page of the first relay's admin port to a file. The figures stand without it.
func (b *bench) save(ctx context.Context, s *server, page, file string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.admin+page, nil)
	var response *http.Response
	if err == nil {
		response, err = s.connections.RoundTrip(request)
	}
	var content []byte
	if err == nil {
		defer response.Body.Close()
		content, err = io.ReadAll(response.Body)
	}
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
