package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// condition is how a relay's process is.
type condition string

const (
	running   condition = "running"
	killed    condition = "killed"
	paused    condition = "paused"
	upgrading condition = "upgrading" // draining, and then starting again
)

// Faults heal by themselves, so that the demo can be played with for ever.
const killedFor, pausedFor = 10 * time.Second, 8 * time.Second

// relay is one relay process, which comes back at the same addresses when killed.
type relay struct {
	url        string
	executable string
	args       []string
	secret     token.Secret
	stateHome  string
	faults     chan condition // unbuffered: only a running relay takes one
	condition  atomic.Value
}

// newCluster returns relays that know of each other, and are not yet running.
func newCluster(executable, stateHome string, count int) ([]*relay, error) {
	addresses, err := freeAddresses(2 * count)
	if err != nil {
		return nil, err
	}
	listens, buses := addresses[:count], addresses[count:]
	others := func(all []string, i int, prefix string) string {
		return prefix + strings.Join(slices.Delete(slices.Clone(all), i, i+1), ","+prefix)
	}
	secret := token.NewSecret()
	var relays []*relay
	for i, listen := range listens {
		r := &relay{url: "http://" + listen, executable: executable, secret: secret, stateHome: stateHome, faults: make(chan condition), args: []string{
			"relay", "--open", "--log-level=error", "--udp=127.0.0.1:0",
			"--listen=" + listen, "--peers=" + others(listens, i, "http://"),
			"--bus-listen=" + buses[i], "--bus-routes=" + others(buses, i, ""),
		}}
		r.condition.Store(running)
		relays = append(relays, r)
	}
	return relays, nil
}

// freeAddresses returns loopback addresses that nothing listens on just now.
// They are below the ports that systems hand out by themselves, any of which an
// outgoing connection could take before a relay starts, or while it is dead.
func freeAddresses(count int) (addresses []string, err error) {
	const first, ports = 20000, 10000
	for _, n := range rand.Perm(ports) {
		var listener net.Listener
		if listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", first+n)); err != nil {
			continue
		}
		listener.Close()
		if addresses = append(addresses, listener.Addr().String()); len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("no free ports for the relays: %w", err)
}

// run keeps the relay's process going, faults aside, until ctx ends.
func (r *relay) run(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := r.live(ctx); err != nil {
			return err
		}
	}
	return nil
}

// live runs one process, and returns once it is gone. It is an error if it
// ended by itself.
func (r *relay) live(ctx context.Context) error {
	life, gone := context.WithCancel(ctx)
	defer gone()
	tie, err := orphan.Prevent(life)
	if err != nil {
		return err
	}
	process := exec.CommandContext(ctx, r.executable, r.args...)
	process.Env = append(os.Environ(), "XDG_STATE_HOME="+r.stateHome, "STEADYCAST_SECRET="+string(r.secret)) // out of sight of ps
	process.Stderr, process.SysProcAttr = os.Stderr, tie
	runtime.LockOSThread() // or another goroutine might take this thread, and end it
	defer runtime.UnlockOSThread()
	if err := process.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- process.Wait() }()
	for {
		r.condition.Store(running)
		select {
		case err := <-ended:
			sleep(ctx, 100*time.Millisecond) // Ctrl-C reaches the relays too, and perhaps first
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("the relay at %s ended by itself: %v", r.url, err)
		case fault := <-r.faults:
			r.condition.Store(fault)
			// A signal fails only if the process has ended, which ended tells.
			switch fault {
			case killed:
				_ = process.Process.Kill()
				<-ended
				sleep(ctx, killedFor)
				return nil
			case upgrading:
				_ = process.Process.Signal(syscall.SIGTERM)
				<-ended
				return nil
			case paused:
				_ = process.Process.Signal(syscall.SIGSTOP)
				sleep(ctx, pausedFor)
				_ = process.Process.Signal(syscall.SIGCONT)
			}
		}
	}
}

// suffer inflicts a fault on the relay, and reports false if it is down already.
func (r *relay) suffer(fault condition) bool {
	select {
	case r.faults <- fault:
		return true
	default:
		return false
	}
}

// awaitReady returns when the relay takes offers, or ctx ends.
func (r *relay) awaitReady(ctx context.Context) {
	probe := http.Client{Timeout: time.Second}
	for ; ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		if response, err := probe.Get(r.url + "/readyz"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return
			}
		}
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
