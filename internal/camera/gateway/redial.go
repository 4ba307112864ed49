package gateway

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// After a call, the place and cores that its camera had are keptFor its next.
const keptFor = 10 * time.Second

// redial is what a camera keeps from one call to the next. It is under the gateway's lock.
type redial struct {
	past    camera.Past
	leftAt  time.Time
	cores   float64
	coresAt time.Time
	// calledAt is when its last call began, at any process.
	calledAt time.Time
	// These are of this process alone: how many of its calls are being read, and when one last ended.
	calls   int
	endedAt time.Time
	posts   *rate.Limiter
	// posted came by the key whose ID is postedBy.
	posted   *telemetry.Log
	postedBy string
}

func newRedial() *redial {
	return &redial{posts: rate.NewLimiter(telemetry.MostPostsASecond, telemetry.MostPostsASecond)}
}

// postsFor returns what a call by some key is to show. That has nothing of another key's, which may have been revoked.
func (r *redial) postsFor(keyID string) *telemetry.Log {
	if r.postedBy != keyID {
		r.posted, r.postedBy = new(telemetry.Log), keyID
	}
	return r.posted
}

// leave takes the cores that a call had as it ended.
func (r *redial) leave(now time.Time, cores float64) {
	if r.leftAt = now; cores > 0 {
		r.cores, r.coresAt = max(cores, r.kept(now)), now
	}
}

// kept returns the cores that no other camera may take.
func (r *redial) kept(now time.Time) float64 {
	if r == nil || now.Sub(r.coresAt) > keptFor {
		return 0
	}
	return r.cores
}

// hasPlace reports whether a full gateway lets the camera's next call in. One that nobody watched kept no cores, and needs only to be read.
func (r *redial) hasPlace(now time.Time, room room) bool {
	return r.kept(now) > 0 || r != nil && now.Sub(r.leftAt) <= keptFor && room.resting < usable*room.cores
}

// redialOf returns a camera's, and forgets those of others that have long gone. The lock is held.
func (g *Gateway) redialOf(now time.Time, name string) *redial {
	maps.DeleteFunc(g.redials, func(name string, r *redial) bool {
		return g.pilots[name] == nil && r.calls == 0 && r.past.Lapses(now.Sub(r.leftAt))
	})
	if g.redials[name] == nil {
		g.redials[name] = newRedial()
	}
	return g.redials[name]
}

// keptFrom returns the cores that are kept for other cameras than p's, beyond what they use. The lock is held.
func (g *Gateway) keptFrom(now time.Time, p *pilot) (cores float64) {
	elsewhere := g.elsewhere()
	for name, r := range g.redials {
		unused := r.kept(now) - elsewhere[name].Cores
		if other := g.pilots[name]; other != nil {
			unused -= other.cores
		}
		if p == nil || r != p.redial {
			cores += max(0, unused)
		}
	}
	return cores
}
