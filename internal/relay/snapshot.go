package relay

import (
	"cmp"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/site"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/mesh"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay/ingest"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// Load is a relay's state in a few numbers.
type Load = cluster.Load

// Counts is what a relay has done since it started.
type Counts struct {
	Feeds            feed.Counts
	Ingest           ingest.Counts
	Admitted         int64
	Redirected       int64 // offers sent to a better relay
	Refused          int64 // offers turned down: full, behind, starting or draining
	KeyframeRequests int64 // sent to cameras, after merging and rationing
	Silenced         int64 // viewers that lost their seats by falling silent
	Moves            int64 // of one camera, or of one copy's viewers, to another relay
	MovesGivenUp     int64
	Stalls           int64 // times that the relay found itself behind
	BadMessages      int64 // from the Bus or a session
	Excess           int64 // datagrams left unread, since their session was over its limit
}

// Snapshot is a relay's state, for metrics and the operator's page.
type Snapshot struct {
	Load
	Isolated  bool          `json:"isolated"` // it hears no peer, though it knows of some
	Lag       time.Duration `json:"lag"`      // how far behind it has lately been
	Skew      time.Duration `json:"skew"`     // how far its wall clock is known to be ahead of the cluster's
	Counts    Counts        `json:"counts"`
	Lowered   float64       `json:"-"` // layers that its busiest loop has taken from each viewer, for want of CPU
	Suspended int           `json:"-"` // viewers that it sends no video, for want of CPU
	Hold      time.Duration `json:"-"` // for how long it must show no trouble, if it is impaired
	Egress    units.Bitrate `json:"-"` // of video; zero unless it has a limit
	Mesh      mesh.Stats    `json:"-"`
	Heard     Heard         `json:"-"`
	Peers     []Load        `json:"peers"` // the other relays that it hears, by address
	Unheard   []Load        `json:"-"`     // those that it remembers, as they last were
	Sources   []CameraState `json:"sources"`
	Links     []Link        `json:"-"`
	Unfit     []Unfit       `json:"-"`

	Standings map[session.Address]cluster.Standing `json:"-"` // of the other relays, past and present
	Down      []session.Address                    `json:"-"` // those that said goodbye, and refuse connections
	Aliases   []session.Address                    `json:"-"` // those that are only other names for some relay
	KnowsAll  bool                                 `json:"-"` // Standings leaves none out
	Edges     []cluster.EdgeWord                   `json:"-"` // those whose tokens hold
	// Unforwarded, on an edge, are the cameras that publish to this relay and do not reach the cluster, with their publishers' ages.
	Unforwarded map[string]time.Duration `json:"-"`
	// Outranked, likewise, are those that send to it while the cluster's publisher is shown, with the names in their tokens.
	Outranked map[string]string `json:"-"`
}

// Unfit is a publisher whose video cannot be shown, and which cannot be told so.
type Unfit struct {
	Session     session.ID
	Camera, Why string
}

// CameraState is one camera whose video passes through a relay.
type CameraState struct {
	Name     string               `json:"name"`
	Upstream session.Address      `json:"upstream,omitempty"` // where it is pulled from; empty if it publishes here
	Ladder   media.Ladder         `json:"ladder"`
	Viewers  [media.MaxLayers]int `json:"viewers"` // on each layer
	Pulls    int                  `json:"pulls"`   // relays that take it from this one
	// Age is how old its pictures are when they reach this relay; zero if none does.
	Age   time.Duration     `json:"age"`
	Delay media.SourceDelay `json:"delay"`
	Run   uint32            `json:"run"` // as its frames have it
	media.Description
	// ContestedUnknown is as in a Listing.
	ContestedUnknown bool `json:"contested_unknown,omitempty"`
}

// Live reports whether any of its layers is.
func (c CameraState) Live() bool {
	return slices.ContainsFunc(c.Ladder[:], func(r media.Rung) bool { return r.Live })
}

// ViewerState is one viewer that a relay sends video to.
type ViewerState struct {
	Session session.ID     `json:"session"`
	Camera  string         `json:"camera"`
	Remote  netip.AddrPort `json:"remote"`
	Site    *site.Site     `json:"-"` // or nil; it never changes
	control.Status
	// Forgone is how many of the top layers the viewer has not asked for, or the camera does not make.
	Forgone media.Layer `json:"-"`
	// Delayed says that the viewer has chosen a delayed picture.
	Delayed bool `json:"delayed,omitempty"`
	// Broken, from ViewersAt, says that a layer is being sent, and its frames are late or missing.
	Broken bool `json:"-"`
}

// Load returns the relay's load. It is cheap.
func (r *Relay) Load() Load {
	load := Load{
		Address: r.config.Address, Ready: r.Ready(), Draining: r.draining(), Capacity: r.capacity(),
		Viewers: r.seats.taken, Standbys: r.seats.standbys, Cameras: r.claimed, Room: r.room(), CutOff: r.reach.cutOff,
		ShortOfCPU: r.short(true), Health: r.health.report,
	}
	load.CPUUsed, load.CPULimit = r.cpu()
	if r.zoned() {
		load.Zone, load.Weight = r.config.Zone, r.config.Capacity
	}
	return load
}

// Snapshot returns the relay's state. It shares no memory with the relay.
func (r *Relay) Snapshot(now units.Instant) Snapshot {
	var parts []LoopPart
	for _, l := range r.loops {
		parts = append(parts, l.Part(now))
	}
	s := r.Outline(now)
	s.AddParts(parts)
	return s
}

// Outline is the machine's part of a Snapshot, for which no other loop need be held.
func (r *Relay) Outline(now units.Instant) Snapshot {
	s := Snapshot{
		Load: r.Load(), Isolated: r.isolated(now),
		Skew: r.beat.Offset(), Peers: r.cluster.Loads(now), Unheard: r.cluster.LastLoads(now),
		Down: r.cluster.Down(), Standings: r.cluster.Standings(), KnowsAll: r.cluster.KnowsAllMembers(),
		Aliases: r.cluster.Aliases(), Edges: r.cluster.KnownEdges(now), Unforwarded: map[string]time.Duration{}, Outranked: map[string]string{},
	}
	s.Mesh, s.Heard = r.direct.Stats(), r.direct.heard
	s.Lowered, s.Suspended, s.Hold, s.Egress = r.lowered(), r.suspended(), r.health.Hold(), r.egress.rate
	s.Counts.BadMessages += s.Mesh.Malformed
	return s
}

// addUp adds one struct of counts to another.
func addUp(sum, more reflect.Value) {
	if sum.CanInt() {
		sum.SetInt(sum.Int() + more.Int())
		return
	}
	for i := range sum.NumField() {
		addUp(sum.Field(i), more.Field(i))
	}
}

// Viewers returns the viewers that are being sent video, by session.
func (m *machine) Viewers() []ViewerState {
	var viewers []ViewerState
	for _, c := range m.cameras {
		for _, w := range c.watchers {
			if w.seated {
				viewers = append(viewers, w.viewerState())
			}
		}
	}
	slices.SortFunc(viewers, func(a, b ViewerState) int { return cmp.Compare(a.Session, b.Session) })
	return viewers
}

func (w *watcher) viewerState() ViewerState {
	status, wanted := w.feed.AsMeasured(w.status()), w.feed.Cap()
	if status.Why == control.Best && status.Layer != media.NoLayer {
		wanted = status.Layer
	}
	return ViewerState{w.id, w.camera.name, w.terms.Remote, w.r.config.Sites.Find(w.terms.Remote.Addr()), status, media.MaxLayers - 1 - wanted, w.feed.Grace() > 0, false}
}

// A feed says Starting whenever it waits for a keyframe that it can send, as it also does on a link that is too thin
// for any. After longestStart that is no explanation, and operators are told that the cause is not known.
const longestStart = 3 * time.Second

// explainBreaks are the reasons that say more than why there is no higher layer.
var explainBreaks = []control.Why{control.TooSlow, control.LateSource, control.Doubted}

// ViewersAt is Viewers for operators, but only this loop's, in no order. It needs no Control.
// A feed keeps its layer for a while after its camera has fallen silent, but has no picture.
func (r *Relay) ViewersAt(now units.Instant) []ViewerState {
	viewers := make([]ViewerState, 0, r.feeds)
	for c := range r.outlets {
		for _, w := range r.watchersOf(c) {
			if !w.seated {
				continue
			}
			v := w.viewerState()
			if v.Why == control.NoLease { // its feed may have chosen a keyframe, but sends nothing
				v.Layer = media.NoLayer
			}
			if v.Layer != media.NoLayer && w.outlet.silent(now) {
				v.Layer, v.Why = media.NoLayer, control.NoCamera
			} else if v.Layer == media.NoLayer && v.Why == control.Starting && now.Sub(w.openedAt) > longestStart {
				v.Why = control.Undelivered
			} else if v.Broken = v.Layer != media.NoLayer && (w.feed.Broken(now) || w.feed.Starved(now, w.outlet.isLocal(now))); v.Broken && !slices.Contains(explainBreaks, v.Why) {
				v.Why = control.Undelivered
			} else if v.Layer != media.NoLayer && v.Why == control.Best && w.outlet.hasAbove(now, v.Layer) {
				v.Why = control.Starting
			}
			if v.Why == control.Undelivered && w.feed.Overfull() {
				v.Why = control.TooSlow
			}
			viewers = append(viewers, v)
		}
	}
	return viewers
}

// hasAbove reports whether the camera offers a higher layer. A feed does not count one that has yet to have a rate, as after a rest.
func (o *outlet) hasAbove(now units.Instant, layer media.Layer) bool {
	ladder := o.video.Ladder(now)
	return slices.ContainsFunc(ladder[layer+1:], func(r media.Rung) bool { return r.Live })
}

// silent reports whether the camera has stopped, whatever its last Ladder said.
func (o *outlet) silent(now units.Instant) bool {
	return !o.isLocal(now) && !o.video.Arriving(now) && !o.video.Delay(now).Withheld()
}

func (w *watcher) status() control.Status {
	status := control.Status{Layer: media.NoLayer}
	w.r.guard(w.id, func() { status = w.feed.Status() })
	return status
}

// Publishes reports whether a camera is sending its video to this relay.
func (m *machine) Publishes(camera string) bool {
	c := m.cameras[camera]
	return c != nil && c.claimed && !c.claim.Dry
}

func (m *machine) camerasByName() []*camera {
	return slices.SortedFunc(maps.Values(m.cameras), func(a, b *camera) int { return cmp.Compare(a.name, b.name) })
}
