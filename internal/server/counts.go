package server

import "sync"

// counts bounds how many things are under way, by name. The zero value has none.
type counts struct {
	mu     sync.Mutex
	byName map[string]int
}

// reserve counts one more under each of some names, unless any is at its limit.
func (c *counts) reserve(limits map[string]int) (release func(), ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, limit := range limits {
		if c.byName[name] >= limit {
			return nil, false
		}
	}
	if c.byName == nil {
		c.byName = map[string]int{}
	}
	for name := range limits {
		c.byName[name]++
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for name := range limits {
			if c.byName[name]--; c.byName[name] == 0 {
				delete(c.byName, name)
			}
		}
	}, true
}
