package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// edgePatience is how long a confirmation waits for edges, which must ask, fetch, save, and ask again.
const edgePatience = 5 * time.Second

// confirm has every member save a list that holds an operator's revocation, and waits for the edges where they matter.
// With inUse it also revokes the tokens of that name which are in use, and which their dates would let off.
func (d *denials) confirm(e revocation.Entry, list *revocation.List, where token.Places, inUse bool) revocation.Receipt {
	began := time.Now()
	poll := denylist.NewPoll(d.addrs.URL)
	d.spread(poll, e, list)
	sessions, escaping := poll.InUse()
	if inUse && len(escaping) > 0 {
		list = list.Merge(d.withDeposits(revocation.Of(escaping...)))
		d.spread(poll, e, list)
	}
	for d.upstream == nil && len(poll.LaggingEdges(where)) > 0 && time.Since(began) < edgePatience && d.life.Err() == nil {
		time.Sleep(250 * time.Millisecond)
		d.spread(poll, e, list)
	}
	beyond := poll.LaggingEdges(where)
	if d.upstream != nil {
		err := d.confirmDeposit(list.Only(e.Includes))
		if !slices.Equal(where, token.Places{d.upstream.Name}) {
			err = errors.New("an edge tells nobody else of a revocation; revoke at the cluster too")
		}
		if beyond = nil; err != nil {
			beyond = []revocation.Failure{{Relay: d.upstream.Upstream[0], Why: err.Error()}}
		}
	}
	receipt := poll.Receipt(beyond)
	receipt.Entry, receipt.Sessions = e, sessions
	return receipt
}

// spread tells each member that has not failed yet, and then any more that those name. It goes on whether or not the operator waits.
func (d *denials) spread(poll *denylist.Poll, e revocation.Entry, list *revocation.List) {
	var m denylist.Message
	d.with(func(r *denylist.Replica) { m = r.Summary() })
	m.List, m.About = list, &e
	for relays := poll.Reachable(); len(relays) > 0; relays = poll.Unasked() {
		answers, errs := make([]denylist.Message, len(relays)), make([]error, len(relays))
		eachAtOnce(relays, func(i int, relay session.Address) {
			if relay == d.addrs.URL {
				answers[i] = d.answer(d.life, m)
			} else {
				answers[i], errs[i] = d.tell(d.life, relay, m)
			}
		})
		for i, relay := range relays {
			poll.Note(relay, answers[i], errs[i])
		}
	}
}

// answer takes a Message, and saves what it brings.
func (d *denials) answer(ctx context.Context, m denylist.Message) (answer denylist.Message) {
	var view *denylist.View
	d.takeSightings(m.Sightings)
	if m.About != nil && m.List != nil {
		view = d.view(ctx, *m.About, m.List) // before its sessions end
	}
	d.with(func(r *denylist.Replica) { answer = r.Asked(m) })
	answer.Leaving = d.leaving.Load()
	if answer.View = view; m.List != nil {
		if err := d.save(); err != nil {
			answer.Unsaved = err.Error()
		}
	}
	return answer
}

func (d *denials) view(ctx context.Context, e revocation.Entry, list *revocation.List) *denylist.View {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	members, err := d.members(ctx)
	v := &denylist.View{Members: members.Heard, KnowsAll: err == nil && members.Complete}
	if err != nil {
		return v
	}
	v.Named = members.All
	now, passes := time.Now(), d.sessions.passes()
	for _, pass := range passes {
		if list.Revokes(pass) || e.Kind == revocation.Name && pass.ID != "" && pass.Subject == e.ID {
			v.Sessions++
		}
	}
	for _, s := range d.door.postdated.sightings() {
		passes = append(passes, s.pass)
	}
	for _, pass := range passes {
		if e.Misses(pass) {
			v.Escaping = append(v.Escaping, e.Of(pass))
		}
	}
	v.Edges = d.edges.reports(now, members.Edges, list, func(pass token.Pass) bool {
		return d.door.keys == nil || list.Revokes(pass) || d.door.lapsed(pass, now) != nil
	})
	return v
}
