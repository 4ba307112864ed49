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
		b.r.later(0, func(units.Instant) {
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
	if r.several {
		message = slices.Clone(message)
	}
	if r.apart() {
		r.later(0, func(units.Instant) { b.Publish(subject, message) })
		return
	}
	r.direct.Publish(subject, message)
	name, isGroup := strings.CutPrefix(subject, share.Subject)
	tally := &share.Message{Text: message}
	for _, l := range r.loops {
		if l != r && isGroup && l.heeds(name) {
			l.later(0, func(now units.Instant) { _ = l.heardOfGroup(now, subject, tally) }) // it is one of our own
		}
	}
}

// heeds reports whether the loop has a group, or may get viewers who belong in it.
func (r *Relay) heeds(name string) bool {
	return r.groups[name] != nil || (r.index == 0 || r.weight > 0) && slices.Contains(share.RateGroups, name)
}

// tellLoops gives each loop another relay's tally.
func (r *Relay) tellLoops(now units.Instant, subject string, message []byte) (err error) {
	tally := &share.Message{Text: message}
	for _, l := range r.loops {
		if err == nil && l.heeds(strings.TrimPrefix(subject, share.Subject)) {
			err = l.heardOfGroup(now, subject, tally)
		}
	}
	return err
}
