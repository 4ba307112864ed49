// Package soak looks for leaks. It starts a cluster of real relays, has cameras
// and viewers come and go for a long time, and follows what each process holds.
//
// Under load those figures wander, and would hide a small leak. So the run also
// rests twice, once it is warm and at its end: all clients leave, every timeout
// runs out, and the second rest must find what the first did.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/cluster"
	"github.com/steadycast/steadycast/lab/link"
)

// Options says how long to soak, and in what.
type Options struct {
	// Command starts a relay, when given `relay` and its flags.
	Command                  []string
	Relays, Cameras, Viewers int // at any moment
	// For is the time under load between the two rests. A warm-up comes before them.
	For time.Duration
	// Profiles, if set, is a directory for each process's heap and goroutines at each rest.
	Profiles string
	Progress io.Writer
}

const (
	// restFor outlasts the longest chain of timeouts: a relay closes an idle HTTP
	// connection, and the link gives up on telling a client that has vanished.
	restFor = 150 * time.Second
	// samples is how many are taken under load.
	samples = 120
	// One relay is paused now and then, so that clients fail over and cameras cascade.
	pauseEvery, pauseFor = 30 * time.Second, 3 * time.Second
)

// Check returns what is wrong with the options.
func (o Options) Check() error {
	switch {
	case o.Relays < 1 || o.Cameras < 1 || o.Viewers < 1:
		return errors.New("a soak needs a relay, a camera and a viewer at least")
	case o.For < 4*restFor:
		return fmt.Errorf("sessions that were abandoned pile up for a while before they time out, so soak for %v at least", 4*restFor)
	}
	return nil
}

// soak is one run.
type soak struct {
	Options
	fail      context.CancelCauseFunc
	relays    cluster.Cluster
	processes []*Process
	signer    *token.Signer
	network   *link.Network
	stage     stage
	began     time.Time
}

// Run runs a soak, and leaves nothing running.
func Run(ctx context.Context, o Options) (*Result, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s := &soak{Options: o, fail: fail, signer: token.NewSigner(), began: time.Now()}
	s.stage.cameras = make([]string, o.Cameras)
	dir, err := os.MkdirTemp("", "steadycast-soak")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	if err := s.startRelays(ctx, filepath.Join(dir, "keys")); err != nil {
		return nil, err
	}
	defer s.relays.Stop()
	if s.network, err = link.NewNetwork(); err != nil {
		return nil, err
	}
	defer s.network.Close()
	own, closeOwn, err := serveOwnMetrics()
	if err != nil {
		return nil, err
	}
	defer closeOwn()
	s.processes = append(s.processes, &Process{Name: "clients", admin: own})

	s.load(ctx, max(o.For/10, restFor), func() {})
	s.rest(ctx, "warm", func(p *Process) *Holdings { return &p.Warm })
	s.load(ctx, o.For, func() { s.sample(ctx) })
	s.rest(ctx, "end", func(p *Process) *Holdings { return &p.End })
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return judge(s.processes, s.stage.tally()), nil
}

func (s *soak) startRelays(ctx context.Context, keys string) error {
	err := os.WriteFile(keys, s.signer.PublicPEM(), 0o600)
	if err != nil {
		return err
	}
	// A capacity with little to spare makes popular cameras spill.
	s.relays, err = cluster.Start(ctx, cluster.Options{
		Command: s.Command, Relays: s.Relays, Log: s.Progress,
		Flags: []string{"--keys=" + keys, "--log-level=error", "--capacity=" + strconv.Itoa(3*s.Viewers/s.Relays+1)},
	})
	for i, r := range s.relays {
		s.processes = append(s.processes, &Process{Name: fmt.Sprint("relay-", i), admin: r.Admin})
	}
	return err
}

// load keeps clients coming and going for a time, and returns when all have left.
func (s *soak) load(ctx context.Context, length time.Duration, sample func()) {
	s.say("clients come and go for %v", length)
	var actors sync.WaitGroup
	defer actors.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	keep := func(do func()) {
		actors.Go(func() {
			for ctx.Err() == nil {
				do()
			}
		})
	}
	for slot := range s.Cameras {
		keep(func() { s.publish(ctx, slot) })
	}
	for range s.Viewers {
		keep(func() { s.watch(ctx) })
	}
	turn := 0
	keep(func() { turn++; s.pause(ctx, s.relays[turn%s.Relays]) })
	for i, began := 1, time.Now(); i <= samples && sleep(ctx, time.Until(began.Add(length*time.Duration(i)/samples))); i++ {
		sample()
	}
}

// pause can fail only for a relay that has died, which the next sample reports.
func (s *soak) pause(ctx context.Context, r cluster.Relay) {
	if sleep(ctx, pauseEvery) {
		_ = r.Signal(syscall.SIGSTOP)
		sleep(ctx, pauseFor)
		_ = r.Signal(syscall.SIGCONT)
	}
}

func (s *soak) sample(ctx context.Context) {
	for _, p := range s.processes {
		held, err := p.holdings(ctx)
		s.must(err)
		p.Loaded = append(p.Loaded, held)
	}
	if first := s.processes[0]; len(first.Loaded)%(samples/12) == 0 {
		s.say("%d viewers have come; %s holds %v", s.stage.tally().Viewers, first.Name, first.Loaded[len(first.Loaded)-1])
	}
}

func (s *soak) rest(ctx context.Context, name string, into func(*Process) *Holdings) {
	s.say("resting for %v", restFor)
	sleep(ctx, restFor)
	for _, p := range s.processes {
		held, err := p.atRest(ctx)
		s.must(err)
		*into(p) = held
		heap, goroutines, err := p.profiles(ctx)
		if s.must(err); s.Profiles != "" {
			s.must(os.WriteFile(filepath.Join(s.Profiles, p.Name+"-"+name+".heap"), heap, 0o666))
			s.must(os.WriteFile(filepath.Join(s.Profiles, p.Name+"-"+name+".goroutines"), goroutines, 0o666))
		}
	}
}

// must ends the run if there is an error.
func (s *soak) must(err error) {
	if err != nil {
		s.fail(err)
	}
}

func (s *soak) say(format string, a ...any) {
	if s.Progress != nil {
		fmt.Fprintf(s.Progress, "%8v %s\n", time.Since(s.began).Round(time.Second), fmt.Sprintf(format, a...))
	}
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
