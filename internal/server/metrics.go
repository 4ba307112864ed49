package server

import (
	"cmp"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/steadycast/steadycast/internal/cluster/mesh"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/bus"
	"github.com/steadycast/steadycast/internal/server/overview"
	"github.com/steadycast/steadycast/internal/transport"
)

// serveAdmin serves what asks for no token, and so stays off the public port.
func (s *Server) serveAdmin() error {
	if s.config.Admin == "" {
		return nil
	}
	listener, err := s.listen("--admin", s.config.Admin)
	if err != nil {
		return err
	}
	s.addrs.Admin = listener.Addr().String()
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(s.collect), s.refusals.counts, s.panics.count,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", s.api(s.health(false))) // here a probe needs no certificate
	mux.Handle("GET /readyz", s.api(s.health(true)))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	s.serve(listener, &http.Server{Handler: mux, ReadHeaderTimeout: requestLimit})
	return nil
}

// collect gives every metric. No label names a camera or a viewer, so a relay
// has the same few dozen series at any load; those are for the operator's API.
func (s *Server) collect(out chan<- prometheus.Metric) {
	m, latest := metrics{}, s.sample.Load()
	m.gauge("ready", "1 if the relay takes new sessions.", truth(latest.snapshot.Ready && !s.admitsNobody()))
	m.relay(latest)
	m.health(latest.snapshot, s.config.egress())
	bus := s.bus.Stats()
	m.bus(bus)
	m.mesh(latest.snapshot.Mesh, latest.snapshot.Heard)
	m.counts(latest.snapshot.Counts)
	for i, loop := range latest.loops {
		m.transport(loop)
		m.counters("loop_busy_seconds_total", "Time that each of the relay's loops has worked. One is full at 1 a second.", "loop", map[string]float64{
			strconv.Itoa(i + 1): loop.Busy.Seconds(),
		})
		m.counter("loops_shared_seconds_total", "Time that several loops have spent, one at a time, on what they share.", loop.Shared.Seconds())
		m.counter("loops_held_seconds_total", "Time for which one loop has held another, to work on what they share.", loop.Control.Seconds())
	}
	m.gauge("bus_connected", "1 while NATS can be reached.", truth(bus.Connected))
	m.gauge("direct_peers", "Other relays that this one would still hear without NATS.", float64(latest.snapshot.Mesh.Peers))
	m.gauge("unreachable_peers", "Other relays that this one hears, and that do not answer it at their URLs.", float64(s.unreachablePeers()))
	m.files(s.files, s.door)
	m.certificates(s.certificates)
	m.denials(s.denials)
	m.carriers(s.sessions, time.Now())
	m.edges(latest.edges)
	m.upstream(s.upstream)
	m.webhooks(s.webhooks)
	m.send(out)
}

func (m metrics) files(files []reloader, door *door) {
	broken := 0.0
	for _, file := range files {
		broken += truth(file.broken())
	}
	m.gauge("broken_files", "Key and certificate files that cannot be read or parsed. What they last held is still in force.", broken)
	if door.keys != nil {
		m.gauge("keys", "Keys whose tokens the relay accepts. With none, it admits nobody.", float64(len(door.keys.current())))
	}
}

func (m metrics) bus(bus bus.Stats) {
	m.counters("bus_messages_total", "Messages to and from NATS, by what became of them.", "fate", map[string]float64{
		"sent": float64(bus.Sent), "heard": float64(bus.Heard), "unsent": float64(bus.Unsent), "unheard": float64(bus.Unheard),
	})
}

func (m metrics) mesh(mesh mesh.Stats, heard relay.Heard) {
	m.counters("peer_messages_total", "Messages taken from other relays, by their subject.", "subject", map[string]float64{
		"presence": float64(heard.Presence), "rate_group": float64(heard.RateGroups), "address_group": float64(heard.OtherGroups), "other": float64(heard.Other),
	})
	m.counter("direct_bytes_total", "Bytes sent on the direct sessions that carry relays' messages.", float64(mesh.Bytes))
	m.counters("direct_datagrams_total", "Datagrams sent on those sessions.", "kind", map[string]float64{
		"first": float64(mesh.Datagrams - mesh.Resent), "resent": float64(mesh.Resent),
	})
}

func (m metrics) relay(latest *sample) {
	state := latest.snapshot
	m.gauge("isolated", "1 if the relay knows of others and hears none.", truth(state.Isolated))
	m.gauge("peers", "Other relays that this one hears.", float64(len(state.Peers)))
	m.gauge("silent_members", "Relays of the cluster that this one does not hear, and that have not shut down or been removed.", float64(len(silentMembers(state))))
	m.gauge("capacity_viewers", "The most viewers that the relay carries.", float64(state.Capacity))
	m.gauge("standbys", "Viewers connected in case their own relay fails.", float64(state.Standbys))
	m.gauge("cameras", "Cameras that publish to this relay.", float64(state.Cameras))
	m.videos(state.Sources)
	m.layers(state.Sources)
	m.pulls(state.Links)
	m.zone(state)
	m.gauge("clock_skew_seconds", "How far the wall clock is known to be ahead of the first relay's. The beat makes up for it.", state.Skew.Seconds())
	m.gauge("lag_seconds", "How far behind the relay's slowest loop has lately been.", state.Lag.Seconds())
	m.gauge("overload_layers", "Layers that the busiest loop has taken from its viewers, on average, for want of CPU.", state.Lowered)
	m.gauge("suspended_viewers", "Viewers who are sent no video, for want of CPU.", float64(state.Suspended))
	m.gauge("sample_timestamp_seconds", "When the loops last answered. The other figures are as of then.", float64(latest.at.UnixMilli())/1000)

	onLayer, stopped := latest.viewers.Tally()
	viewers := map[string]float64{"none": float64(stopped)}
	for layer, n := range onLayer {
		viewers[strconv.Itoa(layer)] = float64(n)
	}
	m.family(prometheus.GaugeValue, "viewers", "Viewers, by the layer that they are sent.", "layer", viewers)
}

// zone gives the figures of the relay's own zone.
func (m metrics) zone(state relay.Snapshot) {
	name, own := cmp.Or(string(state.Zone), "none"), overview.Zone{}
	for _, z := range overview.Zones(append([]relay.Load{state.Load}, state.Peers...)) {
		if z.Name == state.Zone {
			own = z
		}
	}
	m.family(prometheus.GaugeValue, "zone_info", "1, with the relay's --zone.", "zone", map[string]float64{name: 1})
	m.family(prometheus.GaugeValue, "zone_loss_unseated_viewers", "Viewers who would find no seat if the relay's zone failed.", "zone", map[string]float64{name: float64(own.Unseated)})
	m.family(prometheus.GaugeValue, "zone_loss_cores_short", "Cores that the other zones would lack if the relay's zone failed.", "zone", map[string]float64{name: own.CoresShort})
}

func (m metrics) pulls(links []relay.Link) {
	pulls, rates := map[string]float64{"whole": 0, "shedding": 0, "ready": 0}, map[string]float64{"same": 0, "other": 0}
	for _, l := range links {
		pulls["whole"] += float64(l.Cameras - l.Shedding)
		pulls["shedding"] += float64(l.Shedding)
		pulls["ready"] += float64(l.Ready)
		if l.Far {
			rates["other"] += float64(l.Rate) / 8
		} else {
			rates["same"] += float64(l.Rate) / 8
		}
	}
	m.family(prometheus.GaugeValue, "pulls", "Pulls that the relay serves: with all the layers wanted, with fewer for want of room, or with none wanted.", "state", pulls)
	m.family(prometheus.GaugeValue, "pull_bytes_per_second", "What they carry, by the region that it goes to.", "region", rates)
}

// videos counts the cameras whose pictures come first hand.
func (m metrics) videos(sources []relay.CameraState) {
	byBasis, contested := map[string]float64{}, 0.0
	for basis := range media.FromPlayback + 1 {
		byBasis[basis.String()] = 0
	}
	for _, s := range sources {
		if s.Upstream == "" && s.Live() {
			byBasis[s.Basis.String()]++
			contested += truth(s.Contested)
		}
	}
	m.family(prometheus.GaugeValue, "cameras_by_basis", "Cameras that send this relay video, by what its age is measured from.", "basis", byBasis)
	m.gauge("contested_cameras", "Cameras that send this relay video while a second publisher sends under their name.", contested)
}

// layers counts the layers of the cameras that publish here. One that has never had a rate is none.
func (m metrics) layers(sources []relay.CameraState) {
	byState := map[string]float64{"flowing": 0, "resting": 0, "stopped": 0}
	for _, s := range sources {
		for _, rung := range s.Ladder {
			switch {
			case s.Upstream != "":
			case rung.Resting:
				byState["resting"]++
			case rung.Live:
				byState["flowing"]++
			case rung.Rate > 0:
				byState["stopped"]++
			}
		}
	}
	m.family(prometheus.GaugeValue, "camera_layers", "Layers of the cameras that publish here. Resting ones are wanted by nobody; stopped ones cannot be had.", "state", byState)
}

func (m metrics) counts(counts relay.Counts) {
	m.counters("offers_total", "Offers with a good token, by the relay's answer.", "answer", map[string]float64{
		"admitted": float64(counts.Admitted), "redirected": float64(counts.Redirected), "refused": float64(counts.Refused),
	})
	m.counters("moves_total", "Moves of one camera, or of its viewers here, to another relay.", "outcome", map[string]float64{
		"done": float64(counts.Moves), "given_up": float64(counts.MovesGivenUp),
	})
	m.counters("feed_bytes_total", "Bytes sent to viewers, by what for.", "kind", map[string]float64{
		"video": float64(counts.Feeds.Video), "repair": float64(counts.Feeds.Repair), "padding": float64(counts.Feeds.Padding),
	})
	m.counter("viewer_reports_total", "Transport-wide reports read from viewers.", float64(counts.Feeds.Reports))
	m.counter("late_frames_total", "Frames not sent to a viewer, since they could not have come in time.", float64(counts.Feeds.LateFrames))
	m.counter("late_repairs_total", "Lost packets not sent again, since they could not have come in time.", float64(counts.Feeds.LateRepairs))
	in := counts.Ingest
	m.counters("ingest_packets_total", "Packets from cameras and other relays that were lost or dropped, by what became of them.", "fate", map[string]float64{
		"repaired": float64(in.Repaired), "lost": float64(in.Lost), "malformed": float64(in.Malformed), "unknown_stream": float64(in.UnknownStream),
		"duplicate": float64(in.Duplicate), "undecodable": float64(in.Undecodable), "overflow": float64(in.Overflow),
	})
	m.counter("keyframe_requests_total", "Keyframes asked of cameras, after merging and rationing.", float64(counts.KeyframeRequests))
	m.counter("silenced_viewers_total", "Viewers that lost their seats by falling silent, without hanging up.", float64(counts.Silenced))
	m.counter("stalls_total", "Times that the relay found itself behind.", float64(counts.Stalls))
	m.counter("excess_datagrams_total", "Datagrams left unread, since their session asked for more work than its share.", float64(counts.Excess))
	m.counter("bad_messages_total", "Reports and messages that made no sense.", float64(counts.BadMessages+counts.Feeds.BadReports))
}

func (m metrics) transport(t transport.Stats) {
	m.family(prometheus.GaugeValue, "sessions", "WebRTC sessions.", "state", map[string]float64{
		"open": float64(t.Open), "handshaking": float64(t.Handshaking),
	})
	m.family(prometheus.GaugeValue, "paths", "Paths of the sessions that have several, such as a client's modems.", "state", map[string]float64{
		"up": float64(t.PathsUp), "silent": float64(t.PathsDead),
	})
	m.counters("packets_total", "Datagrams.", "direction", map[string]float64{"in": float64(t.PacketsIn), "out": float64(t.PacketsOut)})
	m.counters("bytes_total", "Bytes in datagrams.", "direction", map[string]float64{"in": float64(t.BytesIn), "out": float64(t.BytesOut)})
	dropped := map[string]float64{}
	for reason, n := range t.Dropped {
		dropped[transport.Drop(reason).String()] = float64(n)
	}
	m.counters("dropped_packets_total", "Datagrams that went no further, by reason.", "reason", dropped)
	m.counter("expired_connections_total", "TCP connections that were reset, since a lease ended with video unacknowledged, or video was due before it had left.", float64(t.ExpiredConnections))
	m.counter("failed_handshakes_total", "Sessions that were accepted and never connected.", float64(t.FailedHandshakes))
}

// metrics is families by name. What is given for one series twice, by two loops, adds up.
type metrics map[string]*family

type family struct {
	kind        prometheus.ValueType
	help, label string
	values      map[string]float64 // by the label's value
}

func (m metrics) gauge(name, help string, value float64) {
	m.family(prometheus.GaugeValue, name, help, "", map[string]float64{"": value})
}

func (m metrics) counter(name, help string, value float64) {
	m.counters(name, help, "", map[string]float64{"": value})
}

func (m metrics) counters(name, help, label string, values map[string]float64) {
	m.family(prometheus.CounterValue, name, help, label, values)
}

func (m metrics) family(kind prometheus.ValueType, name, help, label string, values map[string]float64) {
	if m[name] == nil {
		m[name] = &family{kind, help, label, map[string]float64{}}
	}
	for labelled, value := range values {
		m[name].values[labelled] += value
	}
}

func (m metrics) send(out chan<- prometheus.Metric) {
	for name, f := range m {
		description := prometheus.NewDesc("steadycast_"+name, f.help, strings.Fields(f.label), nil)
		for labelled, value := range f.values {
			out <- prometheus.MustNewConstMetric(description, f.kind, value, strings.Fields(labelled)...)
		}
	}
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
