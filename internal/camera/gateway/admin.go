package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/gateways"
)

const prefix = "steadycast_gateway_"

// reasons are the labels of refusals. Any other is "malformed".
var reasons = map[error]string{
	errNoKey: "key", errWrongKey: "key", errGuessing: "guessing", errExpired: "expired", errRevoked: "revoked", errFull: "full", errStrained: "full",
	errNoMemory: "full", errDraining: "draining",
}

// counters name no camera, so a gateway has the same series at any load.
type counters struct {
	registry                     *prometheus.Registry
	connections, denied, skipped prometheus.Counter
	refusals, frames, moves      *prometheus.CounterVec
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
		moves:       counter("transcode_moves_total", "Times that a camera's transcoding has changed gateway.", "reason"),
	}
	for _, reason := range []transcode.Reason{transcode.ForRoom, transcode.ForDrain, transcode.ForFailure} {
		c.moves.WithLabelValues(string(reason))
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
	listener, err := g.siblings.group.TCP(g.config.Admin, &g.requests)
	if err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	g.Addrs.Admin = listener.Addr().String()
	registry := g.counters.registry
	g.addGauges()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := g.unready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	g.serveHTTP(listener, &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second})
	return nil
}

func (g *Gateway) unready() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, why := g.state()
	return why
}

// addGauges adds those of the whole gateway. Counters are of the one process that answers.
func (g *Gateway) addGauges() {
	gauge := func(name, help string, value func() float64) {
		promauto.With(g.counters.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, value)
	}
	ofRoom := func(name, help string, value func(room) float64) {
		gauge(name, help, func() float64 {
			g.mu.Lock()
			defer g.mu.Unlock()
			return value(g.room())
		})
	}
	ofRoom("pilots", "Pilots who are connected.", func(r room) float64 { return float64(r.pilots) })
	ofRoom("pilots_cut_off", "Those whose cameras reach no relay.", func(r room) float64 { return float64(r.cutOff) })
	ofRoom("decoders", "Cameras that are being decoded.", func(r room) float64 { return float64(r.watched) })
	ofRoom("decoders_strained", "Those of them with no time to spare.", func(r room) float64 { return float64(r.strained) })
	ofRoom("load_ratio", "The part of its room that is promised.", func(r room) float64 {
		return max((r.resting+r.decoding+g.standingBy())/(usable*r.cores), r.memory.load(r.pilots, r.watched))
	})
	gauge("pilots_draining", "Pilots who are held by a process that takes no new ones.", func() float64 { return float64(g.Report().Draining) })
	gauge("processes", "Its processes: more than 1 after an upgrade, until the older ones have drained.", func() float64 { return float64(g.Report().Processes) })
	gauge("process_silence_seconds", "How long ago the most silent of its other processes last spoke.", func() float64 { return g.siblingSilence(time.Now()).Seconds() })
	gauge("relay_silence_seconds", "How long ago a relay last said which stream keys are revoked.", func() float64 { return g.relaySilence(time.Now()).Seconds() })
	gauge("token_expiry_timestamp_seconds", "When its token expires, or 0 if it has none.", func() float64 { return float64(max(0, g.tokenExpires().Unix())) })
	gauge("takes_pilots", "0 if it only transcodes for other gateways.", func() float64 { return map[bool]float64{true: 1}[g.config.RTMP != "" || g.config.SRT != ""] })
	gauge("transcode_peers", "Addresses in --transcode-peers that have a gateway which takes work.", func() float64 { working, _ := g.helpers.Count(); return float64(working) })
	gauge("transcode_peers_failing", "Those that do not answer, are refused, or have just failed.", func() float64 { _, failing := g.helpers.Count(); return float64(failing) })
	gauge("transcode_cameras_sent", "Its pilots' cameras that another gateway transcodes.", func() float64 { sent, _ := g.shared(); return float64(sent) })
	gauge("transcode_cameras_taken", "Other gateways' cameras that it transcodes, or stands by for.", func() float64 { _, taken := g.shared(); return float64(taken) })
	for _, state := range []gateways.State{gateways.Ready, gateways.Full, gateways.CutOff, gateways.Draining} {
		options := prometheus.GaugeOpts{Name: prefix + "state", Help: "1 for the state that it is in.", ConstLabels: prometheus.Labels{"state": string(state)}}
		promauto.With(g.counters.registry).NewGaugeFunc(options, func() float64 { return map[bool]float64{true: 1}[g.Report().State == state] })
	}
	g.config.Certificates.addGauges(gauge)
	if g.config.Recorders == nil {
		return
	}
	gauge("recording_unsaved_seconds", "For how long some video has waited in memory for the disk.", func() float64 { return g.recording().Unsaved.Seconds() })
	gauge("recording_uploads", "1 if it has a store.", func() float64 { return map[bool]float64{true: 1}[g.recording().Uploads] })
	gauge("recording_unsent_seconds", "How much of one camera's video is on the disk, and not in the store.", func() float64 { return g.recording().Unsent.Seconds() })
	gauge("recording_disk_free_ratio", "The part of the recording's disk that is free.", func() float64 { return g.recording().Free })
	gauge("recording_loss_timestamp_seconds", "When a frame that came was last not recorded, or 0.", func() float64 { return float64(max(0, g.recording().LostAt.Unix())) })
}
