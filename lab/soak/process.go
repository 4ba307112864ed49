package soak

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/steadycast/steadycast/lab/cluster"
)

const mib = 1 << 20

// Holdings is what a process holds at one moment.
type Holdings struct {
	ResidentMiB float64 `json:"resident_mib"`
	HeapMiB     float64 `json:"heap_mib"` // that the last collection found live
	Goroutines  float64 `json:"goroutines"`
	Files       float64 `json:"file_descriptors"`
}

func (h Holdings) String() string {
	return fmt.Sprintf("%.0f MiB, %.1f MiB of heap, %.0f goroutines and %.0f descriptors", h.ResidentMiB, h.HeapMiB, h.Goroutines, h.Files)
}

// Process is a relay, or the one that has all the clients, through a run.
type Process struct {
	Name string `json:"name"`
	// Warm and End are from the two rests. Loaded are evenly spread between them.
	Warm   Holdings   `json:"warm"`
	Loaded []Holdings `json:"loaded"`
	End    Holdings   `json:"end"`

	admin string
}

// holdings reads the metrics that Prometheus's library gives for any Go program.
func (p *Process) holdings(ctx context.Context) (Holdings, error) {
	page, err := cluster.Page(ctx, p.admin, "/metrics")
	if err != nil {
		return Holdings{}, fmt.Errorf("%s does not answer: %w", p.Name, err)
	}
	values := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		values[name], _ = strconv.ParseFloat(value, 64)
	}
	// The heap's size is a sawtooth, but its goal follows from what is live.
	live := values["go_memstats_next_gc_bytes"] / (1 + values["go_gc_gogc_percent"]/100)
	return Holdings{
		ResidentMiB: values["process_resident_memory_bytes"] / mib, HeapMiB: live / mib,
		Goroutines: values["go_goroutines"], Files: values["process_open_fds"],
	}, nil
}

// profiles returns what is left after a collection.
func (p *Process) profiles(ctx context.Context) (heap, goroutines []byte, err error) {
	if goroutines, err = cluster.Page(ctx, p.admin, "/debug/pprof/goroutine?debug=1"); err == nil {
		heap, err = cluster.Page(ctx, p.admin, "/debug/pprof/heap?gc=1")
	}
	return heap, goroutines, err
}

// atRest is holdings, with the heap as a collection leaves it. Writing a profile
// or the metrics takes a megabyte, which this one figure is read before.
func (p *Process) atRest(ctx context.Context) (Holdings, error) {
	const collections = 3 // a sync.Pool lets go only at the second
	var page []byte
	var err error
	for i := 0; i < collections && err == nil; i++ {
		page, err = cluster.Page(ctx, p.admin, "/debug/pprof/heap?gc=1&debug=1")
	}
	if err != nil {
		return Holdings{}, err
	}
	var live float64
	_, figure, _ := strings.Cut(string(page), "# HeapAlloc = ")
	if _, err := fmt.Sscan(figure, &live); err != nil {
		return Holdings{}, fmt.Errorf("%s's heap profile gives no HeapAlloc: %w", p.Name, err)
	}
	held, err := p.holdings(ctx)
	held.HeapMiB = live / mib
	return held, err
}

// serveOwnMetrics lets this process be read as a relay is.
func serveOwnMetrics() (admin string, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.Handler())
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	server := &http.Server{Handler: mux}
	go server.Serve(listener)
	return listener.Addr().String(), func() { server.Close() }, nil
}
