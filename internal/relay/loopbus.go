package relay

import (
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// loopBus is the Bus as one loop has it. A feed consults its group at every decision, so
// each loop keeps groups of its own, and they hear each other as those of several relays do.
type loopBus struct{ r *Relay }

// party returns the name in the loop's tallies.
func (r *Relay) party() session.Address {
	if r.index == 0 {
		return r.config.Address
	}
	return r.config.Address + "#" + session.Address(strconv.Itoa(r.index+1))
}

func (b loopBus) Subscribe(subject string) { b.r.direct.Subscribe(subject) }

func (b loopBus) Unsubscribe(subject string) {
	name, isGroup := strings.CutPrefix(subject, share.Subject)
	if b.r.apart() {
		b.r.later(0, ownLoop, func(units.Instant) {
			if b.r.groups[name] == nil {
				b.Unsubscribe(subject)
			}
		})
	} else if !isGroup || !slices.ContainsFunc(b.r.loops, func(l *Relay) bool { return l != b.r && l.groups[name] != nil }) {
		b.r.direct.Unsubscribe(subject)
	}
}

func (b loopBus) Publish(subject string, message []byte) {
	r := b.r
	if r.apart() {
		message = slices.Clone(message)
		r.later(0, ownLoop, func(units.Instant) { b.Publish(subject, message) })
		return
	}
	r.direct.Publish(subject, message)
	if name, isGroup := strings.CutPrefix(subject, share.Subject); isGroup && r.several {
		r.tellLoops(r.lag.now, r, name, message)
	}
}

// heeds reports whether the loop has a group, or may get viewers who belong in it.
func (r *Relay) heeds(name string) bool {
	return r.groups[name] != nil || (r.index == 0 || r.weight > 0) && slices.Contains(share.RateGroups, name)
}

// tellLoops gives a tally to each loop that heeds it, but for the one that it is from, if any.
func (m *machine) tellLoops(now units.Instant, from *Relay, name string, message []byte) {
	var tally *share.Message
	for _, l := range m.loops {
		if l == from || !l.heeds(name) {
			continue
		}
		if tally == nil {
			tally = share.Parse(message)
		}
		take := func(now units.Instant) { l.heardOfGroup(now, name, tally) }
		if from == nil {
			l.apartOn(now, take)
		} else { // not within the call of the group that made it
			l.config.Post(l.index, take)
		}
	}
}
