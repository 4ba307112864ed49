package relay

import (
	"net/netip"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/agenda"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
)

// subjectSafe spells an address in the letters that a subject on the Bus may have.
var subjectSafe = strings.NewReplacer(".", "-", ":", "-")

// joinGroup puts a viewer with the others of its named site, or else of its address.
func (w *watcher) joinGroup(now units.Instant) {
	m := w.feed.Member()
	if m == nil {
		return
	}
	if g := w.r.group(now, w.terms.Remote.Addr(), m.RateGroup()); g != w.group {
		w.leaveGroup()
		w.group = g
		g.Join(now, m)
	}
}

func (w *watcher) leaveGroup() {
	if w.group != nil {
		w.group.Leave(w.feed.Member())
		w.group = nil
	}
}

// group returns the group of an address. A relay keeps one, and hears of it on the
// Bus, only while it has viewers there.
func (r *Relay) group(now units.Instant, address netip.Addr, byRate string) *share.Group {
	name, capacity, site := "at."+subjectSafe.Replace(address.Unmap().WithZone("").String()), units.Bitrate(0), r.config.Sites.Find(address)
	if site != nil {
		name, capacity = "site."+site.Name, site.Capacity
	}
	if byRate != "" {
		name = byRate
	}
	if g := r.groups[name]; g != nil {
		return g
	}
	var g *share.Group
	if self := r.config.Address + session.Address(r.config.Siblings.Name()); byRate != "" {
		g = share.NewRateGroup(name, self, r.bus)
	} else {
		g = share.NewGroup(name, site != nil, capacity, self, r.bus)
	}
	r.groups[name] = g
	if !r.correlating {
		r.correlating = true
		r.agenda.Set(&agenda.Task{Run: r.correlate}, now)
	}
	r.agenda.Set(&agenda.Task{Run: func(now units.Instant) units.Instant {
		if g.Close() {
			delete(r.groups, name)
			return units.Never
		}
		return g.Advance(now, r.beat, r.cluster.Isolated(now))
	}}, now)
	return g
}

// correlate looks for viewers who share a queue, whatever their addresses.
func (r *Relay) correlate(now units.Instant) units.Instant {
	var byCamera [][]*share.Member
	for _, c := range r.camerasByName() {
		var members []*share.Member
		for _, w := range c.watchers {
			if w.group != nil {
				m := w.feed.Member()
				if members = append(members, m); m.RateGroup() != w.byRate {
					w.byRate = m.RateGroup()
					w.joinGroup(now)
				}
			}
		}
		byCamera = append(byCamera, members)
	}
	share.Correlate(now, byCamera)
	if r.correlating = len(r.groups) > 0; !r.correlating {
		return units.Never
	}
	return now.Add(time.Second / 2)
}

func (r *Relay) heardOfGroup(subject string, message []byte) error {
	if g := r.groups[strings.TrimPrefix(subject, share.Subject)]; g != nil {
		return g.Heard(message)
	}
	return nil // it was on its way when the last member left
}
