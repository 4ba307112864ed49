package archiver

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// trickle keeps a connection open while the upload gives way.
	trickle, firstRate = 8 * units.Kbps, 100 * units.Kbps
	// The rate grows by so much of itself in a second: quickly until it has met a queue, and
	// then so gently that the next queue is seen before the video's own estimator acts on it.
	quickGrowth, gentleGrowth = 0.5, 0.08
	// After a queue it is cut to this share, and does not grow for so long.
	backOff, hold = 0.7, 2 * time.Second
	// While a layer is shed, the upload rests for every other turn, so that probes can find the room for it.
	turn = 30 * time.Second
)

// share decides how fast an upload may go beside live video. Like LEDBAT (RFC 6817) it gives way to
// any queue, but that is measured by the video's packets, so it reacts first whatever TCP does. It does no I/O.
type share struct {
	rate    units.Bitrate
	proven  units.Bitrate // the last at which the video was seen to be well
	full    units.Bitrate // the last at which it met a queue
	cutAt   time.Time
	shedAt  time.Time // zero unless a layer is
	blind   bool
	updated time.Time
}

// next returns the rate from now on, given how the video fares, and the most that is of any use.
func (s *share) next(now time.Time, room client.Room, useful units.Bitrate) units.Bitrate {
	const longest = 100 * time.Millisecond // a pause proves nothing
	elapsed := min(now.Sub(s.updated), longest)
	if s.updated = now; s.rate == 0 || s.blind && room != client.Unmeasured {
		s.rate = max(s.proven, firstRate)
	}
	s.blind = room == client.Unmeasured
	if shed := room == client.Shed && s.shedAt.IsZero(); room == client.Congested || shed {
		if now.Sub(s.cutAt) > hold/2 {
			s.full, s.cutAt = s.rate, now
			s.rate = max(s.rate.Times(backOff), 4*trickle)
			s.proven = s.rate
		}
		if shed {
			s.shedAt = now
		}
		return trickle
	}
	if room == client.Clear {
		s.shedAt = time.Time{}
	}
	if room == client.Shed && now.Sub(s.shedAt)/turn%2 == 0 {
		return trickle
	}
	if growth := gentleGrowth; now.Sub(s.cutAt) > hold && s.rate < useful {
		if s.rate > s.full.Times(1.2) { // that queue was not of our making, or the link has grown
			growth = quickGrowth
		}
		if s.blind {
			growth = 4 * quickGrowth
		}
		s.rate = s.rate.Times(math.Exp(growth * elapsed.Seconds()))
	}
	if !s.blind {
		s.proven = s.rate
	}
	return s.rate
}
