package encode

import (
	"log/slog"
	"sync"
	"time"
)

// Cramped follows whether a machine's only core has no time to encode the top layer twice.
// The recording, which cannot be made again, then has it, and viewers have the layers below.
type Cramped struct {
	cores int
	log   *slog.Logger

	mu    sync.Mutex
	spell time.Duration
	until time.Time
	// While it has been behind ever since a first spell began: when that was, and how much video it has encoded.
	began   time.Time
	encoded time.Duration
}

// Hurries takes whether the recording's encoder is behind as it takes a frame of that length, and reports whether it is to hurry.
func (c *Cramped) Hurries(now time.Time, behind bool, frame time.Duration) bool {
	const shortest, longest = time.Minute, time.Hour // each try costs viewers some seconds
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.encoded += frame; {
	case behind && c.cores == 1 && now.After(c.until):
		if c.spell, c.began = min(4*c.spell, longest), (time.Time{}); now.Sub(c.until) > shortest {
			c.spell, c.began, c.encoded = shortest, now, 0
		}
		c.until = now.Add(c.spell)
		c.log.Warn("the recording leaves no time for the live top layer", "for", c.spell, "try", "a second core")
	case !behind && !c.began.IsZero():
		if c.encoded > 2*now.Sub(c.began) { // it was only a backlog, and half the core is spare
			c.spell, c.until = shortest/4, now
		}
		c.began = time.Time{}
	}
	return behind || now.Before(c.until)
}

// sheds reports whether a layer of so many is left out of the live picture.
func (c *Cramped) sheds(now time.Time, layer, layers int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return layer > 0 && layer == layers-1 && now.Before(c.until)
}

// RunOn comes first, and says how many cores there are.
func (c *Cramped) RunOn(cores int, log *slog.Logger) { c.cores, c.log = cores, log }
