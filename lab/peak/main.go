//go:build linux

// Command peak loads three real relays in three zones until each is about half busy, breaks one, and judges what the viewers saw.
// docs/reference/lab.md describes it. It exits with 0 if the run passes, 1 if it fails, and 2 if it could not be judged.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/cluster"
)

// options is one run's settings.
type options struct {
	binary, fault string
	load          float64
	viewers       int // for each relay
	seed          uint64
}

const (
	// The clients join in the first 10 s, and the relays' cores are then slowed until the load is right.
	before, after = 27 * time.Second, 16 * time.Second
	// inside marks the process that has namespaces of its own.
	inside = "STEADYCAST_PEAK_INSIDE"
)

func main() {
	var o options
	flag.StringVar(&o.binary, "binary", "", "the steadycast program whose relays are tried")
	flag.StringVar(&o.fault, "fault", "kill", "what happens to one relay: kill, pause, cut, starve, none, "+greyFaults)
	flag.Float64Var(&o.load, "load", 0.5, "the share of its core that each relay uses before the fault")
	flag.IntVar(&o.viewers, "viewers", 110, "how many each relay has")
	flag.Uint64Var(&o.seed, "seed", 1, "draws the links, the joins and the cameras that are watched")
	flag.Parse()
	if os.Getenv(inside) == "" {
		os.Exit(rerunInside())
	}
	debug.SetGCPercent(400) // the clients' collector would stall them
	v, err := run(context.Background(), o)
	if err != nil {
		fmt.Println("could not try:", err)
		os.Exit(unjudged)
	}
	v.print(os.Stdout)
	os.Exit(v.status())
}

// rerunInside runs this program again with a network and mounts of its own, so that nothing it sets up outlasts it.
func rerunInside() int {
	self, err := os.Executable()
	if err == nil {
		command := exec.Command("unshare", append([]string{"--mount", "--net", self}, os.Args[1:]...)...)
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), inside+"=1"), os.Stdout, os.Stderr
		if os.Geteuid() != 0 {
			err = errors.New("it needs root, for namespaces and real-time priority")
		} else if err = command.Run(); command.ProcessState != nil {
			return command.ProcessState.ExitCode()
		}
	}
	fmt.Println("could not try:", err)
	return unjudged
}

func run(ctx context.Context, o options) (*verdict, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	fault, err := parseFault(ctx, o.fault)
	switch {
	case err != nil:
		return nil, err
	case o.binary == "":
		return nil, errors.New("--binary is missing; give the path of a steadycast program")
	case o.load < 0.1 || o.load > 0.9 || o.viewers < 30:
		return nil, errors.New("--load must be from 0.1 to 0.9, and --viewers at least 30")
	}
	dir, err := os.MkdirTemp("", "steadycast-peak")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	credentials, err := cluster.NewCredentials(dir, relayIPs()...)
	if err != nil {
		return nil, err
	}
	z, err := startZones(ctx, o, credentials, dir)
	if err != nil {
		return nil, err
	}
	defer z.relays.Stop()
	start := transport.Now().Add(300 * time.Millisecond)
	f, err := newFleet(o, z.urls(), credentials, start)
	if err != nil {
		return nil, err
	}
	var clients sync.WaitGroup
	f.run(ctx, &clients, stop)

	var seconds []second
	for at := time.Second; at <= before+fault.watched() && ctx.Err() == nil; at += time.Second {
		time.Sleep(start.Add(at).Sub(transport.Now()))
		seconds = append(seconds, z.measure())
		switch {
		case at == before:
			if err := fault.inflict(z); err != nil {
				stop(err)
			}
		case at > joinsEnd+2*time.Second && at < before-2*time.Second:
			z.slowTo(o.load)
		}
	}
	err = context.Cause(ctx)
	z.relays.Stop()
	stop(nil)
	clients.Wait()
	if err != nil {
		return nil, err
	}
	v := judge(f.measurements(seconds), o.load, fault.lasting)
	v.grey = fault.grey
	return v, nil
}
