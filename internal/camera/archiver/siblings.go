package archiver

import (
	"context"
	"errors"
	"time"

	"github.com/steadycast/steadycast/client"
)

// While a gateway is upgraded, two of its processes record in one directory, and a pilot who calls again can be at both.
// No two runs give a file the same name, so both may write. Only the one that has a camera's lock uploads, deletes and repairs.
// The other is a guest, which takes the lock when it is free. While a camera rests, the newer process has it: see Yield.

// Siblings are the other processes of a gateway.
type Siblings interface {
	// Met reports whether there have ever been any. A process that dies may hold a lock for a moment longer than it can be seen.
	Met() bool
	// MayWrite reports whether one may have an unfinished piece of a camera.
	MayWrite(camera string) bool
	// Uplinks returns what the live pictures of each leave of the uplink.
	Uplinks() []client.Room
}

func (c Config) siblingMayWrite() bool { return c.Siblings != nil && c.Siblings.MayWrite(c.Camera) }

func (c Config) hasMetSiblings() bool { return c.Siblings != nil && c.Siblings.Met() }

// stayAsGuest is for a lock that another process has. It fails unless that may be a sibling, or has taken it while a fleet's camera rested.
func (d *disk) stayAsGuest() error {
	if rested := d.fleet != nil && d.claims > 0; !d.guest.Load() && !rested && !d.hasMetSiblings() {
		return errTaken
	}
	d.guest.Store(true)
	return nil
}

// followSiblings has stock taken once none is writing, so that their last pieces are uploaded.
func (d *disk) followSiblings() {
	if d.siblingMayWrite() {
		d.shared.Store(true)
	} else if d.shared.Load() {
		d.outdated.Store(true)
		d.shared.Store(false)
	}
}

// Yield closes the cameras that are not in use, so that a newer process takes their locks. No connection may be made to one meanwhile.
// The fleet takes up no other folder until Resume.
func (f *Fleet) Yield(inUse func(camera string) bool) {
	f.yielded.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, m := range f.members {
		a := m.started.Load()
		if a == nil || f.closed || inUse(name) || a.unsavedFor(time.Now()) > 0 {
			continue
		}
		delete(f.members, name)
		a.yielding.Store(true)
		f.yielding.Go(func() {
			if err := a.Close(); err != nil {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.refused = errors.Join(f.refused, err)
			}
		})
	}
}

// Resume undoes Yield, if the newer process has gone.
func (f *Fleet) Resume() {
	if f.yielded.Swap(false) {
		go f.takeUpRest(context.Background())
	}
}
