package camera

import (
	"log/slog"
	"sync"
	"time"
)

// cramped follows whether a machine's only core has no time to encode the top layer twice.
// The recording, which cannot be made again, then has it, and viewers have the layers below.
type cramped struct {
	cores int
	log   *slog.Logger

	mu    sync.Mutex
	spell time.Duration
	until time.Time
}

// hurries takes whether the recording's encoder is behind, and reports whether that is to hurry.
func (c *cramped) hurries(now time.Time, behind bool) bool {
	const shortest, longest = time.Minute, time.Hour // it may have been only a backlog, but each try costs viewers some seconds
	c.mu.Lock()
	defer c.mu.Unlock()
	if behind && c.cores == 1 && now.After(c.until) {
		if c.spell = min(4*c.spell, longest); now.Sub(c.until) > shortest {
			c.spell = shortest
		}
		c.until = now.Add(c.spell)
		c.log.Warn("the recording leaves no time for the live top layer", "for", c.spell, "try", "a second core")
	}
	return behind || now.Before(c.until)
}

// sheds reports whether a layer of so many is left out of the live picture.
func (c *cramped) sheds(now time.Time, layer, layers int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return layer > 0 && layer == layers-1 && now.Before(c.until)
}
