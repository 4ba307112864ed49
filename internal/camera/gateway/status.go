package gateway

import (
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
)

// status is what a process tells its siblings, at each change and four times a second.
// They may be of another release, so fields can be added but not changed: see testdata/status-v1.json.
type status struct {
	At       handover.Time `json:"at"`
	Stopping bool          `json:"stopping"`
	// Heard says that a relay has just told it what is revoked.
	Heard     bool                    `json:"heard"`
	Cameras   map[string]cameraStatus `json:"cameras"`
	Uplink    client.Room             `json:"uplink"`
	Recording recordingStatus         `json:"recording"`
}

// cameraStatus is a camera that a process has, or remembers.
type cameraStatus struct {
	// These are of its last call, at whichever process. LeftAt is zero if that is going on at this one.
	CalledAt handover.Time `json:"called_at"`
	LeftAt   handover.Time `json:"left_at"`
	// Cores is what it uses, or what is kept for it.
	Cores float64 `json:"cores"`
	// Writing says that this process may have an unfinished piece of it.
	Writing bool           `json:"writing"`
	Past    *dating.Memory `json:"past"`
	PastAt  handover.Time  `json:"past_at"`

	// These are set while it has a call.
	Key      string `json:"key"` // the ID
	Protocol string `json:"protocol"`
	Strained bool   `json:"strained"`
	CutOff   bool   `json:"cut_off"`
}

func (c cameraStatus) held() bool { return c.Key != "" }

// recordingStatus is an archiver.Health.
type recordingStatus struct {
	Unsaved time.Duration `json:"unsaved_ns"`
	Unsent  time.Duration `json:"unsent_ns"`
	LostAt  handover.Time `json:"lost_at"`
}

// writesFor is how long after a call its last piece may be unfinished.
const writesFor = time.Minute

func (g *Gateway) status(now time.Time, accompanied bool) status {
	s := status{At: handover.At(now), Heard: g.door.revoked.Load() != nil && g.relaySilence(now) < relayPatience, Cameras: map[string]cameraStatus{}}
	if fleet := g.config.Recorders; fleet != nil && accompanied {
		health := fleet.Health()
		s.Uplink, s.Recording = fleet.Uplink(), recordingStatus{health.Unsaved, health.Unsent, handover.At(health.LostAt)}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	s.Stopping = g.drain.stopping()
	for name, r := range g.redials {
		c := cameraStatus{LeftAt: handover.At(r.leftAt), Cores: r.kept(now)}
		if p := g.pilots[name]; p != nil && p.life.Err() == nil {
			c = p.status()
		}
		c.CalledAt, c.Writing = handover.At(r.calledAt), r.calls > 0 || now.Sub(r.endedAt) < writesFor
		if c.Past = r.past.Memory(); c.Past != nil {
			c.PastAt = handover.At(c.Past.Arrived)
		}
		s.Cameras[name] = c
	}
	return s
}

// status needs the gateway's lock.
func (p *pilot) status() cameraStatus {
	return cameraStatus{Cores: p.cores, Key: p.key.id, Protocol: p.call.Protocol, Strained: p.camera.Crew.Strained(), CutOff: p.cutOff.Load()}
}

// heed takes a sibling's status, so that a pilot who calls again finds the same gateway at either process.
func (g *Gateway) heed(theirs status) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lostAt = max(g.lostAt, theirs.Recording.LostAt)
	for name, c := range theirs.Cameras {
		r := g.redials[name]
		if r == nil {
			r = newRedial()
			g.redials[name] = r
		}
		calledAt, leftAt := c.CalledAt.Local(), c.LeftAt.Local()
		if p := g.pilots[name]; p != nil && c.held() && calledAt.After(r.calledAt) {
			p.hangUp(errReplaced)
		} else if p != nil || calledAt.Before(r.calledAt) {
			continue
		}
		if c.held() { // so that its place is kept if that process dies
			leftAt = now
		}
		if r.calledAt = calledAt; leftAt.After(r.leftAt) {
			r.leftAt, r.cores, r.coresAt = leftAt, c.Cores, leftAt
		}
		if c.Past != nil {
			past := *c.Past
			past.Arrived = c.PastAt.Local()
			r.past.Inherit(&past)
		}
	}
}

// elsewhere returns the calls that siblings have, by camera, but for those that have been replaced. The lock is held.
func (g *Gateway) elsewhere() map[string]cameraStatus {
	var calls map[string]cameraStatus
	for _, peer := range g.siblings.peers() {
		for name, c := range peer.Status.Cameras {
			replaced := g.redials[name] != nil && c.CalledAt < handover.At(g.redials[name].calledAt)
			if !c.held() || replaced || g.pilots[name] != nil {
				continue
			}
			if calls == nil {
				calls = map[string]cameraStatus{}
			}
			calls[name] = c
		}
	}
	return calls
}

// recording returns the worst of all the processes. The gateway must record.
func (g *Gateway) recording() archiver.Health {
	health := g.config.Recorders.Health()
	for _, peer := range g.siblings.peers() {
		health.Unsaved, health.Unsent = max(health.Unsaved, peer.Status.Recording.Unsaved), max(health.Unsent, peer.Status.Recording.Unsent)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	health.LostAt = max(handover.At(health.LostAt), g.lostAt).Local()
	return health
}
