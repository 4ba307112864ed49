package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/steadycast/steadycast/internal/camera/encode"
)

const prefix = "steadycast_gateway_"

// reasons are the labels of refusals. Any other is "malformed".
var reasons = map[error]string{
	errNoKey: "key", errWrongKey: "key", errGuessing: "guessing", errExpired: "expired", errRevoked: "revoked", errFull: "full", errStrained: "full",
}

// counters name no camera, so a gateway has the same series at any load.
type counters struct {
	registry                     *prometheus.Registry
	connections, denied, skipped prometheus.Counter
	refusals, frames             *prometheus.CounterVec
}

func newCounters() counters {
	registry := prometheus.NewRegistry()
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	c := counters{
		registry:    registry,
		connections: counter("connections_total", "Pilots who were let in.").WithLabelValues(),
		denied:      counter("denials_total", "Times that a layer was wanted, and there was no room for it. It is asked for with each picture.").WithLabelValues(),
		skipped:     counter("frames_skipped_total", "Frames that were wanted and not made: late, damaged, from before a first viewer, or an encoder was behind.").WithLabelValues(),
		refusals:    counter("refusals_total", "Callers who were turned away.", "reason"),
		frames:      counter("frames_total", "Frames that were made.", "layer"),
	}
	for _, reason := range reasons {
		c.refusals.WithLabelValues(reason)
	}
	return c
}

func (c counters) refuse(why error) {
	c.refusals.WithLabelValues(cmp.Or(reasons[why], "malformed")).Inc()
}

func (c counters) count(s encode.Stats) {
	c.skipped.Add(float64(s.Skipped))
	for layer, n := range s.Frames {
		c.frames.WithLabelValues(strconv.Itoa(layer)).Add(float64(n))
	}
}

func (g *Gateway) serveAdmin() error {
	if g.config.Admin == "" {
		return nil
	}
	listener, err := net.Listen("tcp", g.config.Admin)
	if err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	g.Addrs.Admin = listener.Addr().String()
	now := func() room {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.room()
	}
	registry := g.counters.registry
	gauge := func(name, help string, value func(room) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return value(now()) })
	}
	gauge("pilots", "Pilots who are connected.", func(r room) float64 { return float64(r.pilots) })
	gauge("pilots_cut_off", "Those whose cameras reach no relay.", func(r room) float64 { return float64(r.cutOff) })
	gauge("decoders", "Cameras that are being decoded.", func(r room) float64 { return float64(r.watched) })
	gauge("decoders_strained", "Those of them with no time to spare.", func(r room) float64 { return float64(r.strained) })
	gauge("load_ratio", "The part of its room that is promised.", func(r room) float64 { return (r.resting + r.decoding) / (usable * r.cores) })
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if r := now(); r.pilots > 0 && r.cutOff == r.pilots {
			http.Error(w, "none of its cameras reaches a relay", http.StatusServiceUnavailable)
		} else if err := r.forPilot("srt"); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(g.life, func() { server.Close() })
	g.running.Go(func() { g.end(server.Serve(listener)) })
	return nil
}
