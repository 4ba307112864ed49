package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A lost peer's viewers all start within a tenth of a second, each with a keyframe. A lower layer saves nothing until its own
// keyframe has come, so a loop that took its usual half second to lower them would stop every picture first.
// One that the influx may saturate therefore starts the newcomers camera by camera, and takes all layers at the first sign of lateness.
// See journal/decisions/cluster/an-influx.md.
const (
	// Failovers are an influx once leastInflux have come within influxWithin, and influxShare of all who stood by for the same peers.
	leastInflux, influxWithin, influxShare = 8, time.Second, 0.125
	// It may saturate a loop whose load would grow to muchGrown.
	muchGrown = 0.8
	// The rest of its viewers then start at one of influxTurns times, influxTurn apart.
	influxTurns, influxTurn = 100, 8 * time.Millisecond
	// All who came need new standbys, so the loop is wary until waryAfter past their turns. It is overloaded as soon as it is saturated
	// and waryLate, and gives no layer back unless it has standbysShare of its time left for the handshakes.
	waryAfter, waryLate, standbysShare = 4 * time.Second, 50 * time.Millisecond, 0.25
)

// influx is the viewers who have lately failed over from one failure domain.
type influx struct {
	from    session.Address
	began   units.Instant
	came    int
	carried float64 // by the relay before them, in viewers
	load    float64 // of its busiest loop, then
}

// grown returns that load once those who still stand by have come too, or zero while too few have to tell.
func (in *influx) grown(standingBy int) float64 {
	all := float64(in.came + standingBy)
	if in.came < leastInflux || float64(in.came) < influxShare*all {
		return 0
	}
	return in.load * (1 + all/in.carried)
}

// joinInflux counts a viewer that has asked for video, if it stood by here. It returns how much longer the viewer must wait.
func (w *watcher) joinInflux(now units.Instant) time.Duration {
	r, in := w.r, &w.r.influx
	if w.primary == "" {
		return 0
	}
	if in.from != w.domain || now.Sub(in.began) >= influxWithin {
		*in = influx{from: w.domain, began: now, carried: max(float64(r.seats.taken), cameraCost*float64(r.claimed), 1)}
		for _, l := range r.loops {
			in.load = max(in.load, l.strain.lately)
		}
	}
	if in.came++; in.grown(r.seats.backing[w.domain]-1) < muchGrown {
		return 0
	}
	r.strain.overload.influxAt = now
	return time.Duration(placement.Loop(w.camera.name, influxTurns)) * influxTurn // so that one keyframe still serves a camera's viewers
}

// wary reports whether the viewers of an influx may still be dialling their standbys.
func (o *overload) wary(now units.Instant) bool {
	return o.influxAt != 0 && now.Sub(o.influxAt) < o.spread+waryAfter
}

// brace takes all layers if a wary loop is late.
func (o *overload) brace(now units.Instant, p period) {
	if o.wary(now) && o.depth < deepest && p.share >= saturated && p.longest >= waryLate {
		o.depth, o.shedAt, o.restoredAt = deepest, now, 0
	}
}

// reserved returns the share of its time that the loop leaves unused when it gives layers back.
func (o *overload) reserved(now units.Instant) float64 {
	if o.wary(now) {
		return max(o.caution, standbysShare)
	}
	return o.caution
}
