// Package cluster starts relays on this machine as an operator would: each is a
// process of `steadycast relay`, and their embedded NATS servers join up.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
)

// Options says what to start.
type Options struct {
	// Command starts a relay, when given `relay` and its flags.
	Command []string
	Relays  int
	Host    string // at which they listen, if not loopback
	// Flags and Env are for each relay, beside those that say where it listens.
	Flags, Env []string
	Log        io.Writer // nil discards
	// TLS, if set, trusts the certificate that Flags name.
	TLS *tls.Config
}

// Relay is one process, and where it listens.
type Relay struct {
	server.Addrs
	*os.Process
	gone context.CancelFunc
}

// Cluster is relays that are running.
type Cluster []Relay

// Join starts relays that each have a command and flags of their own, which must say where it listens and who its peers are.
// It returns once all are ready. Stop must follow.
func Join(ctx context.Context, each ...Options) (c Cluster, err error) {
	for i := 0; err == nil && i < len(each); i++ {
		var r Relay
		if r, err = each[i].spawn(slices.Concat(each[i].Command[1:], []string{"relay", "--announce"}, each[i].Flags)); r.Process != nil {
			c = append(c, r)
		}
	}
	return c.whenReady(ctx, each[0].TLS, err)
}

// Start returns once all the relays are ready. Stop must follow.
func Start(ctx context.Context, o Options) (c Cluster, err error) {
	anyPort := net.JoinHostPort(cmp.Or(o.Host, "127.0.0.1"), "0")
	arguments := slices.Concat(o.Command[1:], []string{"relay", "--announce", "--listen=" + anyPort, "--udp=" + anyPort, "--admin=" + anyPort}, o.Flags)
	if o.Relays > 1 {
		arguments = append(arguments, "--bus-listen="+anyPort, "--secret="+string(token.NewSecret()))
	}
	for err == nil && len(c) < o.Relays {
		var r Relay
		if r, err = o.spawn(arguments); r.Process != nil {
			c, arguments = append(c, r), append(arguments, "--bus-routes="+r.Bus)
		}
	}
	return c.whenReady(ctx, o.TLS, err)
}

// whenReady waits for the relays, unless starting them has failed. If they do not become ready, it stops them.
func (c Cluster) whenReady(ctx context.Context, trust *tls.Config, err error) (Cluster, error) {
	for i := 0; err == nil && i < len(c); i++ {
		err = c[i].awaitReady(ctx, &http.Transport{TLSClientConfig: trust})
	}
	if err != nil {
		c.Stop()
		return nil, fmt.Errorf("a relay did not start: %w", err)
	}
	return c, nil
}

func (o Options) spawn(arguments []string) (r Relay, err error) {
	life, gone := context.WithCancel(context.Background())
	defer func() {
		if r.gone = gone; r.Process == nil {
			gone()
		}
	}()
	command := exec.Command(o.Command[0], arguments...)
	command.Env, command.Stderr = append(os.Environ(), o.Env...), o.Log
	if command.SysProcAttr, err = orphan.Prevent(life); err != nil {
		return r, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return r, err
	}
	defer output.Close()
	if err := command.Start(); err != nil {
		return r, err
	}
	r.Process = command.Process
	return r, json.NewDecoder(output).Decode(&r.Addrs)
}

// Stop kills the relays, and waits until they are gone. It may be called again.
func (c Cluster) Stop() {
	for _, r := range c {
		if r.Kill() == nil { // it fails only if the relay was stopped before
			_, _ = r.Wait()
		}
		r.gone()
	}
}

func (r Relay) awaitReady(ctx context.Context, via http.RoundTripper) error {
	for {
		_, status, err := get(ctx, via, string(r.URL)+"/readyz")
		if err != nil || status == http.StatusOK {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Page returns a page of an admin port, such as /metrics.
func Page(ctx context.Context, admin, path string) ([]byte, error) {
	body, status, err := get(ctx, http.DefaultTransport, "http://"+admin+path)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s answered %s with status %d", admin, path, status)
	}
	return body, err
}

func get(ctx context.Context, via http.RoundTripper, url string) (body []byte, status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, 0, err
	}
	request.Close = true // an idle connection would count toward what is measured
	response, err := via.RoundTrip(request)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return body, response.StatusCode, err
}
