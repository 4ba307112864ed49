package decode

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// ffmpeg gives a picture its own packet's timestamp only while those come out in no worse an order than they went in. Otherwise it
// gives it that of the packet which pushed it out, and so another picture's time and verdict. A loss among B-frames can bring that
// about, and so does any stream that does not say when its pictures are shown. So a decoder is given serial numbers that count down.

const serialStep, serialZero = 3000, 1 << 45 // in ticks, which last for years

func serialTicks(nth int) int64 { return serialZero - serialStep*int64(nth) }

// serials has the timestamps of the last units that a decoder has been given.
type serials struct {
	mu     sync.Mutex
	given  int
	stamps [source.MostInside]time.Duration
}

// next takes a unit's timestamp, and returns what the decoder is given in its place.
func (s *serials) next(stamp time.Duration) (ticks int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.given++
	s.stamps[s.given%source.MostInside] = stamp
	return serialTicks(s.given)
}

// pass leaves out any of the first so many numbers that are yet to be given.
func (s *serials) pass(units int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.given = max(s.given, units)
}

// stampOf takes what the decoder has given a picture. If that is no unit's, the picture passes for the oldest that is known.
func (s *serials) stampOf(given time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	nth := int((serialZero - container.Ticks(given) + serialStep/2) / serialStep)
	if oldest := max(1, s.given-source.MostInside+1); nth < oldest || nth > s.given {
		nth = oldest
	}
	return s.stamps[nth%source.MostInside]
}
