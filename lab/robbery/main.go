//go:build linux

// Command robbery runs a few real relays among many mock peers, robs their threads of time, and judges whether their viewers get a picture.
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
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/awake"
	"github.com/steadycast/steadycast/lab/cluster"
)

// The exit statuses.
const passed, failed, unjudged = 0, 1, 2

const leastCores = 8

// options is one run's settings.
type options struct {
	binary, cores, dir                                 string
	relays, reals, loops, cameras, viewers, crowds     int
	mockCameras, parties, every                        int
	seed                                               uint64
	steal, then, churn                                 float64
	shortest, longest, from, until, joinOver, duration time.Duration
}

func parseOptions() (o options) {
	flag.StringVar(&o.binary, "binary", "", "the steadycast to try")
	flag.StringVar(&o.dir, "dir", "", "keeps the relays' logs and metrics")
	flag.IntVar(&o.relays, "relays", 159, "in the cluster, mocks included")
	flag.IntVar(&o.reals, "real", 2, "how many are real")
	flag.IntVar(&o.loops, "loops", 8, "of each real relay")
	flag.IntVar(&o.cameras, "cameras", 140, "that publish to each real relay; as many stand by on it")
	flag.IntVar(&o.viewers, "viewers", 380, "of each real relay")
	flag.IntVar(&o.crowds, "crowds", 3, "loops of clients")
	flag.IntVar(&o.mockCameras, "mock-cameras", 63, "that each mock lists")
	flag.IntVar(&o.parties, "parties", 8, "to rate groups, on each mock of the real relays' region")
	flag.IntVar(&o.every, "every", 3, "seconds between lines")
	flag.Uint64Var(&o.seed, "seed", 1, "of the clients")
	flag.Float64Var(&o.steal, "steal", 0.4, "the share of the time for which each of a real relay's threads stands still")
	flag.Float64Var(&o.then, "then", 0, "that share, from -until to the end")
	flag.Float64Var(&o.churn, "churn", 0, "how many mocks a second leave service or return to it")
	flag.DurationVar(&o.shortest, "shortest", 5*time.Millisecond, "burst of that")
	flag.DurationVar(&o.longest, "longest", 50*time.Millisecond, "burst of that")
	flag.DurationVar(&o.from, "from", 3*time.Second, "when the stealing begins")
	flag.DurationVar(&o.until, "until", time.Hour, "when it ends")
	flag.DurationVar(&o.joinOver, "join-over", 25*time.Second, "viewers join from 5 s, for so long")
	flag.DurationVar(&o.duration, "duration", 63*time.Second, "of the run, from when cameras connect")
	flag.Parse()
	return o
}

func main() {
	o := parseOptions()
	var status int
	var err error
	switch {
	case flag.NArg() > 0:
		err = beRobber(o, flag.Args())
	case o.binary == "":
		err = errors.New("--binary is missing; give the path of a steadycast program")
	case os.Getenv(relayCores) == "":
		status, err = rerunInside()
	default:
		o.cores = os.Getenv(relayCores)
		status, err = run(o)
	}
	if err != nil {
		fmt.Println("could not try:", err)
		status = unjudged
	}
	os.Exit(status)
}

// relayCores names the cores of the real relays to the process that has a network of its own.
const relayCores = "STEADYCAST_ROBBERY_CORES"

// rerunInside runs this program again with a network of its own. The relays get three fifths of up to ten cores, and the clients the rest.
func rerunInside() (status int, err error) {
	var cores []string
	for _, core := range awake.Allowed() {
		cores = append(cores, strconv.Itoa(core))
	}
	if len(cores) < leastCores || os.Geteuid() != 0 {
		return 0, fmt.Errorf("it needs root and %d cores", leastCores)
	}
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	cores = cores[:min(len(cores), 10)]
	theirs, ours := cores[:len(cores)*3/5], cores[len(cores)*3/5:]
	words := []string{"-c", strings.Join(ours, ","), "unshare", "--net", "sh", "-c", `ip link set lo up || exit 2; exec "$@"`, "sh", self}
	command := exec.Command("taskset", append(words, os.Args[1:]...)...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), relayCores+"="+strings.Join(theirs, ",")), os.Stdout, os.Stderr
	if err = command.Run(); command.ProcessState == nil {
		return 0, err
	}
	return command.ProcessState.ExitCode(), nil
}

func run(o options) (status int, err error) {
	debug.SetGCPercent(400) // the clients' collector would stall them
	transport.Reserve(o.crowds + 2)
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	if o.dir == "" {
		if o.dir, err = os.MkdirTemp("", "steadycast-robbery"); err != nil {
			return 0, err
		}
		defer os.RemoveAll(o.dir)
	}
	f, secret := newFleet(o), token.NewSecret()
	credentials, err := cluster.NewCredentials(o.dir, f.ips...)
	if err != nil {
		return 0, err
	}
	ms, err := startMocks(ctx, o, f.reals, secret, credentials.Client)
	if err != nil {
		return 0, err
	}
	defer f.stop()
	if err := f.start(ctx, o, secret, credentials); err != nil {
		return 0, err
	}
	if err := ms.awaitSessions(ctx); err != nil {
		return 0, err
	}
	c, err := startClients(ctx, o, f.reals, f.all, credentials)
	if err != nil {
		return 0, err
	}
	robbed := make(chan error, 1)
	go func() {
		time.Sleep(o.from)
		ms.churning.Store(true)
		until := min(o.until, o.duration)
		robbed <- errors.Join(rob(o, f.pids(), o.steal, until-o.from), rob(o, f.pids(), o.then, o.duration-until))
	}()
	seconds := watch(ctx, o, f, ms, c)
	if err := errors.Join(<-robbed, f.checkAlive()); err != nil {
		return 0, err
	}
	return judge(o, seconds)
}
