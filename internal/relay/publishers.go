package relay

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A Supply names the holder and so many others, each in so many bytes of JSON, and fits a datagram.
const maxOthers, maxNameSize = 3, 96

// publishers returns who has the camera's name, and who else is sending under it, to any relay.
// A relay that only pulls the camera has that from the relay that it pulls from.
func (c *camera) publishers(now units.Instant) (all control.Publishers) {
	holder, found := c.contenders.latest(c.goneBy(now))
	if s := c.sending(now); s == nil || s.barred {
		if pulled, ok := c.pulledPublishers(now); ok {
			// The cluster knows an edge's camera that it outranks by the edge's name, if at all.
			if s != nil && c.outranked(now) {
				pulled.Others = slices.DeleteFunc(pulled.Others, c.isOwn)
				pulled.Others = append([]control.Publisher{s.identity()}, pulled.Others[:min(len(pulled.Others), maxOthers-1)]...)
			}
			return pulled
		}
		found = found && (s == nil || !s.is(holder)) // it waits while other relays are asked
	}
	if !found {
		return all
	}
	all.Holder = holder.identity()
	for _, o := range c.contenders.byRun() {
		// One that stopped as the holder began was replaced, and the two never sent together.
		if o.run != holder.run && o.sentAt > max(c.goneBy(now), holder.began.Add(overlap)) && !c.hasLeft(o.contender) && len(all.Others) < maxOthers {
			all.Others = append(all.Others, o.identity())
		}
	}
	return c.withEdgesRivals(now, all)
}

// hasLeft reports whether a stock encoder's session here is over. It may be back already, under another run.
func (c *camera) hasLeft(o contender) bool {
	return o.stock && !slices.ContainsFunc(c.sources, func(s *source) bool { return s.run == o.run })
}

func (c contender) identity() control.Publisher {
	return control.Publisher{Name: c.name, Run: c.run, Rank: c.rank}
}

func (c *camera) pulledPublishers(now units.Instant) (control.Publishers, bool) {
	u := c.direct(now)
	if u == nil {
		i := slices.IndexFunc(c.upstreams, func(u *upstream) bool { return u.flowing(now) })
		if i < 0 {
			return control.Publishers{}, false
		}
		u = c.upstreams[i]
	}
	if u.publishers == nil {
		return control.Publishers{}, true
	}
	return control.Publishers{Holder: u.publishers.Holder, Others: slices.Clone(u.publishers.Others)}, true
}

// publishersToTell returns them for a Supply, or nil if there is only one, with no name or rank, and no edge that may have another.
func (c *camera) publishersToTell(now units.Instant) *control.Publishers {
	all := c.publishers(now)
	if c.r.cluster.HasEdges() {
		all.HolderAgeMs = c.ageMs(now, all.Holder.Run)
	}
	if all.Holder.Name != "" || all.Holder.Rank != 0 || len(all.Others) > 0 || all.HolderAgeMs != 0 || all.ContestedOnEdge {
		return &all
	}
	return nil
}

// ageMs returns how long ago a publisher began, or zero if that is not known.
func (c *camera) ageMs(now units.Instant, run control.Run) int64 {
	for _, known := range []observations{c.contenders, c.supplied} {
		if o, found := known.find(run); found {
			return max(1, now.Sub(o.began).Milliseconds())
		}
	}
	return 0
}

// announce tells the shell when the name has passed to another publisher. Only a relay that one of the two sends to does.
func (c *camera) announce(now units.Instant) {
	holder, found := c.contenders.latest(c.goneBy(now))
	if s := c.sending(now); !found || s == nil || s.barred && s.is(holder) {
		if pulled, ok := c.pulledPublishers(now); ok {
			c.announced = pulled.Holder
		}
		return
	}
	was := c.announced
	if c.announced = holder.identity(); was.Run != 0 && was.Run != holder.run && c.r.config.PublisherChanged != nil {
		c.r.config.PublisherChanged(c.name, was, c.announced)
	}
}

// clipName shortens a token's name to maxNameSize, and shows that it has.
func clipName(name string) string {
	for keep := maxNameSize; ; keep-- {
		if text, _ := json.Marshal(name); len(text) <= maxNameSize {
			return name
		}
		name = fmt.Sprintf("%.*s…", keep, name)
	}
}
