package drill

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// node is one of the scenario's relays, through all the processes that it has.
type node struct {
	*drill
	index    int
	url      string
	zone     scenario.Zone
	arrived  chan struct{} // closed once it has been added to the cluster, or never will be
	settings settings
	natsDoor *natsDoor
	peers    []*link.Gateway

	process atomic.Pointer[process]
	cuts    inForce
}

// process is one life of a relay.
type process struct {
	command *exec.Cmd
	orders  *json.Encoder
	ready   chan struct{}
	exited  chan struct{}
	latest  atomic.Pointer[server.Addrs]
	doomed  atomic.Bool // its end is the drill's doing

	mu      sync.Mutex
	freezes int
}

// spawn starts the relay with an empty memory.
func (n *node) spawn() error {
	p := &process{command: exec.Command(n.Command[0], n.Command[1:]...), ready: make(chan struct{}), exited: make(chan struct{})}
	// A relay exits when its input closes, however the drill died. A paused one
	// cannot, but the system hangs up on a stopped process group once orphaned.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if n.Logs != "" {
		log, err := os.OpenFile(n.logPath(), os.O_WRONLY|os.O_CREATE|n.logMode(), 0o644)
		if err != nil {
			return err
		}
		defer log.Close()
		p.command.Stderr = log
	}
	input, err := p.command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := p.command.Start(); err != nil {
		return fmt.Errorf("starting relay %d: %w", n.index, err)
	}
	if old := n.process.Load(); old != nil && old.latest.Load() != nil {
		n.settings.UDP = old.latest.Load().UDP // so that it is sent the dead one's packets
	}
	var now time.Duration
	if n.playing.Load() {
		now = n.now()
	}
	n.settings.Peers = n.urls(n.scenario.Members(n.zone.EdgeName(), now))
	n.settings.Edge, n.settings.Upstream = n.zone.EdgeName(), n.urls(n.scenario.Members("", now))
	p.orders = json.NewEncoder(input)
	p.order(n.settings)
	n.process.Store(p)
	go n.follow(p, output)
	return nil
}

func (n *node) logPath() string { return filepath.Join(n.Logs, fmt.Sprintf("relay-%d.log", n.index)) }

func (n *node) logMode() int {
	if n.process.Load() == nil {
		return os.O_TRUNC
	}
	return os.O_APPEND
}

func (n *node) seeLog() string {
	if n.Logs == "" {
		return "; give --out to keep its log"
	}
	return "; see " + n.logPath()
}

// follow reads a process's bulletins until it exits.
func (n *node) follow(p *process, output io.Reader) {
	ready := sync.OnceFunc(func() { close(p.ready) })
	for bulletins := json.NewDecoder(output); ; {
		var b bulletin
		if bulletins.Decode(&b) != nil {
			break
		}
		if p.latest.Store(&b.Addrs); b.Ready {
			ready()
		}
		for _, state := range b.Viewers {
			if v, ok := n.public.Load(state.Remote); ok {
				v.(*viewer).status(record.Status{
					Capacity: state.Capacity, Target: state.Target, Trend: millis(state.TrendMs), Threshold: millis(state.ThresholdMs),
				})
			}
		}
	}
	err := p.command.Wait()
	if !p.doomed.Load() {
		n.fail(fmt.Errorf("relay %d stopped by itself (%v)%s", n.index, err, n.seeLog()))
	}
	close(p.exited)
}

func millis(ms float32) time.Duration { return time.Duration(ms * float32(time.Millisecond)) }

// kill ends the relay's process, if it has one, and waits until it is gone.
func (n *node) kill() {
	if p := n.process.Load(); p != nil {
		p.end(syscall.SIGKILL)
		<-p.exited
	}
}

// loses reports whether a cut is losing the packets between the relay and one side.
func (n *node) loses(side scenario.Peers, inbound bool) bool {
	direction := scenario.Outbound
	if inbound {
		direction = scenario.Inbound
	}
	return n.cuts.any(func(f *scenario.Fault) bool { return f.Cuts(side, direction) })
}

// serves reports whether the relay is up, awake and open to viewers.
func (n *node) serves() bool {
	p := n.process.Load()
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.freezes == 0 && !p.doomed.Load() && p.addresses().HTTP != "" && !n.loses(scenario.Viewers, true) && !n.loses(scenario.Viewers, false)
}

// Signals and orders can fail only when the process has exited, which follow reports.

func (p *process) order(o any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	_ = p.orders.Encode(o)
}

func (p *process) end(how syscall.Signal) {
	p.doomed.Store(true)
	_ = p.command.Process.Signal(how)
}

// freeze adds to the faults that hold the process still, or takes from them.
func (p *process) freeze(change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	signal := syscall.SIGSTOP
	if p.freezes += change; p.freezes == 0 {
		signal = syscall.SIGCONT
	}
	_ = p.command.Process.Signal(signal)
}

// addresses returns where the process listens: nowhere, before it says and after it exits.
func (p *process) addresses() server.Addrs {
	select {
	case <-p.exited:
	default:
		if addrs := p.latest.Load(); addrs != nil {
			return *addrs
		}
	}
	return server.Addrs{}
}
