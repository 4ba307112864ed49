package relay

import (
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/feed"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// Listing is one camera of the cluster.
type Listing struct {
	Name   string            `json:"name"`
	Relays []session.Address `json:"relays"` // to try in order; the first is where it publishes
}

// Load is a relay's state in a few numbers.
type Load struct {
	Address  session.Address `json:"address"`
	Ready    bool            `json:"ready"`
	Draining bool            `json:"draining"`
	Capacity int             `json:"capacity"`
	Viewers  int             `json:"viewers"`  // being sent video
	Standbys int             `json:"standbys"` // connected, in case their own relay fails
	Cameras  int             `json:"cameras"`  // publishing to this relay
}

// Counts is what a relay has done since it started.
type Counts struct {
	Feeds            feed.Counts
	Admitted         int64
	Redirected       int64 // offers sent to a better relay
	Refused          int64 // offers turned down: full, behind, starting or draining
	KeyframeRequests int64 // sent to cameras, after merging and rationing
	Stalls           int64 // times that the relay found itself behind
	BadMessages      int64 // from the Bus or a session
}

// Snapshot is a relay's state, for metrics and the operator's page.
type Snapshot struct {
	Load
	Isolated bool          `json:"isolated"` // it hears no peer, though it knows of some
	Lag      time.Duration `json:"lag"`      // how far behind it has lately been
	Counts   Counts        `json:"counts"`
	Peers    []Load        `json:"peers"` // the other relays that it hears, by address
	Sources  []CameraState `json:"sources"`
}

// CameraState is one camera whose video passes through a relay.
type CameraState struct {
	Name     string               `json:"name"`
	Upstream session.Address      `json:"upstream,omitempty"` // where it is pulled from; empty if it publishes here
	Ladder   media.Ladder         `json:"ladder"`
	Viewers  [media.MaxLayers]int `json:"viewers"` // on each layer
	Pulls    int                  `json:"pulls"`   // relays that take it from this one
}

// ViewerState is one viewer that a relay sends video to.
type ViewerState struct {
	Session session.ID     `json:"session"`
	Camera  string         `json:"camera"`
	Remote  netip.AddrPort `json:"remote"`
	control.Status
}

// Load returns the relay's load. It is cheap.
func (r *Relay) Load() Load { return Load{} }

// Snapshot returns the relay's state. It shares no memory with the relay.
func (r *Relay) Snapshot(now units.Instant) Snapshot { return Snapshot{} }

// Viewers returns the viewers that are being sent video, by session.
func (r *Relay) Viewers() []ViewerState { return nil }

// Cameras returns the cameras of the whole cluster, by name.
func (r *Relay) Cameras(now units.Instant) []Listing { return nil }

// Publishes reports whether a camera is sending its video to this relay.
func (r *Relay) Publishes(camera string) bool { return false }
