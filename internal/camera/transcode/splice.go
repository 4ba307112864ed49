package transcode

import (
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// longestHold is how long the lead's frame waits to see whether the next shift has a keyframe of the same picture.
const longestHold = 100 * time.Millisecond

// splicer keeps one layer decodable, and in order, while it passes from one shift to the next.
type splicer struct {
	maker *shift
	last  time.Time // the date of its last frame
	held  []heldFrame
}

type heldFrame struct {
	client.Frame
	at time.Time
}

// splice takes any shift's frame. Another maker takes a layer over only with a keyframe that is later than the last frame.
// A maker that is ahead would always be first with that picture, so it waits for the one that is to relieve it. The lock is held.
func (c *Crew) splice(now time.Time, s *shift, f client.Frame) {
	l := &c.layers[f.Layer]
	if s == l.maker {
		s.reached[f.Layer] = f.Captured
		l.held = append(l.held, heldFrame{f, now})
		c.release(now, f.Layer)
		return
	}
	contends := s == c.next && c.relieving() || s == c.lead && (c.next == nil || l.maker != c.next)
	if contends && f.Keyframe && f.Captured.After(l.last) {
		for _, held := range l.held {
			if held.Captured.Before(f.Captured) {
				c.send(now, held.Frame)
			}
		}
		l.maker, l.held = s, nil
		c.send(now, f)
	} else if contends {
		s.askForKeyframe(now, f.Layer)
	}
	s.reached[f.Layer] = f.Captured
	c.release(now, f.Layer)
}

// relieving reports whether the next shift may take layers over.
func (c *Crew) relieving() bool {
	return c.next != nil && !c.next.standby && (!c.next.warmAt.IsZero() || c.lead.ailing())
}

// release sends a layer's frames that need wait no longer.
func (c *Crew) release(now time.Time, layer int) {
	l := &c.layers[layer]
	for ; len(l.held) > 0; l.held = l.held[1:] {
		f := l.held[0]
		contested := l.maker == c.lead && c.relieving() && c.next.status.Granted.Has(media.Layer(layer)) && !c.next.reached[layer].IsZero()
		if contested && f.Captured.After(c.next.reached[layer]) && now.Sub(f.at) < longestHold {
			return
		}
		c.send(now, f.Frame)
	}
	l.held = nil
}

func (c *Crew) send(now time.Time, f client.Frame) {
	c.layers[f.Layer].last = f.Captured
	c.stats.Frames[f.Layer]++
	c.stats.Delay = max(c.stats.Delay, now.Sub(f.Captured))
	c.Write(f)
}

// makesAll reports whether a shift has taken over every layer that it has cores for.
func (c *Crew) makesAll(s *shift) bool {
	for layer := range c.layers {
		if s.status.Granted.Has(media.Layer(layer)) && c.layers[layer].maker != s {
			return false
		}
	}
	return s.status.Granted != 0
}
