// Command tight plays a clip through a real agent and relay to two viewers, on clean links that just carry the
// base and the middle layer. It lists their freezes, and fails if there is one, or if a viewer is below its layer.
//
//	go run ./lab/encoder/tight --binary ./steadycast --codec vp8 flight.mp4
//
// It works in real time, so it needs four idle cores, ffmpeg, and ports 8080, 8090, 8091 and 8189.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/client"
)

var (
	binary   = flag.String("binary", "steadycast", "the program to try")
	codec    = flag.String("codec", "vp8", "vp8 or h264")
	layers   = flag.String("layers", "detail", "as for steadycast camera")
	duration = flag.Duration("for", 126*time.Second, "how long to judge")
)

const (
	relay  = "http://127.0.0.1:8080"
	freeze = 200 * time.Millisecond
	// warmUp is left out, since the viewers join and climb in it.
	warmUp = 14 * time.Second
)

// capacities are those of the links, by the layer that each is to carry.
var capacities = []string{"400kbps", "1600kbps"}

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: tight [flags] CLIP")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, flag.Arg(0)); err != nil {
		log.Fatal("tight: ", err)
	}
}

func run(ctx context.Context, clip string) error {
	var programs, viewers sync.WaitGroup
	ctx, stop := context.WithCancelCause(ctx)
	defer programs.Wait()
	defer stop(nil)
	start := func(args ...string) {
		program := exec.CommandContext(ctx, *binary, args...)
		program.Cancel = func() error { return program.Process.Signal(os.Interrupt) }
		program.WaitDelay = 3 * time.Second
		programs.Go(func() {
			output, err := program.CombinedOutput()
			stop(fmt.Errorf("%s ended: %v\n%s", args[0], err, output))
		})
	}
	start("relay", "--open", "--listen", "127.0.0.1:8080", "--udp", "127.0.0.1:8189")
	awaitRelay(ctx)
	start("camera", "--name", "drone", "--relay", relay, "--codec", *codec, "--layers", *layers, clip)
	verdicts := make([]error, len(capacities))
	for layer, capacity := range capacities {
		address := fmt.Sprint("127.0.0.1:", 8090+layer)
		start("link", relay, "--listen", address, "--link", "delay: 40ms, capacity: "+capacity)
		viewers.Go(func() { verdicts[layer] = watch(ctx, "http://"+address, layer) })
	}
	viewers.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.Join(verdicts...)
}

func awaitRelay(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if answer, err := http.Get(relay + "/healthz"); err == nil {
			answer.Body.Close()
			return
		}
	}
}

// watch judges a viewer that is to be on a layer.
func watch(ctx context.Context, url string, layer int) error {
	const leastOnLayer = 0.95
	from := time.Now().Add(warmUp)
	seen := sight{layer: layer, from: from, last: from}
	viewer, err := client.Watch(client.WatchConfig{Relays: []string{url}, Camera: "drone", Carrier: "udp", OnFrame: seen.add})
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(warmUp + *duration):
	}
	end := time.Now()
	viewer.Close()
	seen.moves(end)
	onLayer := seen.onLayer.Seconds() / duration.Seconds()
	fmt.Printf("%s: %d freezes of %v in all; the longest gap %v; %.0f%% on layer %d\n",
		capacities[layer], seen.freezes, seen.frozen.Round(time.Millisecond), seen.longest.Round(time.Millisecond), 100*onLayer, layer)
	if seen.freezes > 0 || onLayer < leastOnLayer {
		return fmt.Errorf("the viewer on %s had no steady picture on layer %d", capacities[layer], layer)
	}
	return nil
}

// sight is what a viewer has been shown since the warm-up.
type sight struct {
	layer                    int
	from, last               time.Time
	freezes                  int
	frozen, longest, onLayer time.Duration
}

func (s *sight) add(f client.Frame) {
	if gap := s.moves(time.Now()); f.Layer == s.layer {
		s.onLayer += gap
	}
}

// moves returns the time since the picture last did.
func (s *sight) moves(now time.Time) time.Duration {
	gap := now.Sub(s.last)
	if gap < 0 {
		return 0
	}
	if gap > freeze {
		fmt.Printf("%s: frozen at %.1f s for %v\n", capacities[s.layer], s.last.Sub(s.from).Seconds(), gap.Round(time.Millisecond))
		s.freezes, s.frozen = s.freezes+1, s.frozen+gap
	}
	s.last, s.longest = now, max(s.longest, gap)
	return gap
}
