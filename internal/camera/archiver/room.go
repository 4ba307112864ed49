package archiver

import (
	"context"
	"slices"
	"time"
)

// clearing is a fleet's deleter. While the disk is short of room, it has the oldest pieces of any camera read back and deleted.
type clearing struct {
	going map[*kept]bool
	// atOnce grows with each piece that has gone and left the disk short, so that a small lack costs few pieces.
	atOnce  int
	failing map[*uploader]*refusal
}

// refusal is why a camera's pieces are passed over for a while.
type refusal struct {
	wait        time.Duration
	until, said time.Time
}

type release struct {
	by    *uploader
	piece *kept
	err   error
}

func (f *Fleet) keepRoom(ctx context.Context) {
	c, whole := clearing{going: map[*kept]bool{}, atOnce: 1, failing: map[*uploader]*refusal{}}, newDisk(f.config)
	done := make(chan release, requestsAtOnce)
	for {
		if len(c.going) < c.atOnce {
			if a, p := c.choose(f.all(), whole.shortAt(whole.Dir)); p != nil {
				c.going[p] = true
				go func() { done <- release{a.uploader, p, p.tried(a.uploader.release(a.life, p))} }()
				continue
			}
			c.atOnce = len(c.going) + 1
		}
		select {
		case r := <-done:
			if c.take(r); r.err != nil {
				sleep(ctx, 10*ms)
			}
		case <-time.After(often):
			c.atOnce = min(c.atOnce+1, requestsAtOnce) // one that is slow holds up no other
		case <-ctx.Done():
			return
		}
	}
}

// choose returns the next piece to go, or nil. It is told whether the directory's disk is short. A camera's folder may be on another.
func (c *clearing) choose(all []*Archiver, short bool) (owner *Archiver, oldest *kept) {
	if !short {
		all = slices.DeleteFunc(all, func(a *Archiver) bool { return !a.awake.Load() || !a.disk.short() })
	}
	for _, a := range all {
		if r := c.failing[a.uploader]; !a.ownsFolder() || !a.uploader.answers.Load() || r != nil && time.Now().Before(r.until) {
			continue
		}
		if p := a.uploader.inTheWay(c.going); p != nil && (oldest == nil || goesBefore(p, oldest)) {
			owner, oldest = a, p
		}
	}
	if oldest != nil && !owner.disk.short() {
		c.failing[owner.uploader] = &refusal{until: time.Now().Add(seldom)}
		return c.choose(all, true)
	}
	return owner, oldest
}

// goesBefore puts a piece that has failed after those that have not, as firstInTurn does.
func goesBefore(p, other *kept) bool {
	if putOff := p.retryAt.Load() != nil; putOff != (other.retryAt.Load() != nil) {
		return !putOff
	}
	return p.Start.Before(other.Start)
}

func (c *clearing) take(r release) {
	delete(c.going, r.piece)
	if r.err == nil {
		c.atOnce = min(c.atOnce+1, requestsAtOnce)
		delete(c.failing, r.by)
		return
	}
	if c.atOnce = 1; c.failing[r.by] == nil {
		c.failing[r.by] = new(refusal)
	}
	refused := c.failing[r.by]
	refused.wait = r.by.unreleased(r.err, refused.wait, &refused.said)
	refused.until = time.Now().Add(refused.wait)
}
