package relay

import (
	"errors"
	"net/netip"
	"strings"

	"github.com/steadycast/steadycast/internal/agenda"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/site"
	"github.com/steadycast/steadycast/internal/units"
)

// street is this relay's viewers who come from one public address. That is only
// a hint, since a carrier puts strangers behind one. But if many of them have
// found a crowd on their link, the rest need not find out by harming it.
type street struct {
	address            netip.Addr
	site               *site.Site // or nil
	viewers, witnesses int
}

func (s *street) shared() bool { return s.site != nil || s.witnesses > 1 && 3*s.witnesses >= s.viewers }

func (s *street) budgeted() bool { return s.site != nil && s.site.Capacity != 0 }

// moveIn puts a viewer who has a feed with the others of its address.
func (w *watcher) moveIn(now units.Instant) {
	if m := w.feed.Member(); m != nil {
		w.joinGroup(now, m)
		return
	}
	r, address := w.r, w.terms.Remote.Addr()
	if w.street != nil && w.street.address == address {
		return
	}
	w.moveOut()
	if r.streets[address] == nil {
		r.streets[address] = &street{address: address, site: r.config.Sites.Find(address)}
	}
	w.street = r.streets[address]
	w.street.viewers++
	w.feed.Share(w.street.viewers, w.street.shared())
	if w.feed.Budget(w.street.budgeted()); w.street.budgeted() {
		r.budget(now, w.street.site).Join(w.feed)
	}
}

func (w *watcher) moveOut() {
	s := w.street
	if s == nil {
		return
	}
	w.testify(false)
	if s.budgeted() {
		w.r.budgets[s.site.Name].Leave(w.feed)
	}
	if s.viewers--; s.viewers == 0 {
		delete(w.r.streets, s.address)
	}
	w.street = nil
}

// testify tells the street whether this viewer has seen a crowd, and the viewer what the street has.
func (w *watcher) testify(witness bool) {
	if w.street == nil {
		return
	}
	if w.witness {
		w.street.witnesses--
	}
	if w.witness = witness; witness {
		w.street.witnesses++
	}
	w.feed.Share(w.street.viewers, w.street.shared())
}

// expect starts the budget of an address's site, so that a standby knows the
// sums from before the failover that brings it viewers.
func (r *Relay) expect(now units.Instant, address netip.Addr) {
	if s := r.config.Sites.Find(address); s != nil && s.Capacity != 0 {
		r.budget(now, s)
	}
}

// budget returns a site's budget. A relay keeps one, and hears of it on the Bus,
// only from its first session there.
func (r *Relay) budget(now units.Instant, s *site.Site) *site.Budget {
	if r.budgets[s.Name] == nil {
		budget := site.NewBudget(now, s, r.config.Address+session.Address(r.config.Siblings.Name()), r.bus)
		r.budgets[s.Name] = budget
		played := int64(-1)
		r.agenda.Run(now, &agenda.Task{Run: func(now units.Instant) units.Instant {
			turn, next := r.beat.Count(now, site.Turn)
			if turn != played {
				played = turn
				budget.Advance(now, turn, r.cluster.Isolated(now))
			}
			return next
		}})
	}
	return r.budgets[s.Name]
}

func (r *Relay) heardOfSite(subject string, message []byte) error {
	budget := r.budgets[strings.TrimPrefix(subject, site.Subject)]
	if budget == nil {
		return errors.New("relay: no such subject was asked for")
	}
	return budget.Heard(message)
}
