package control

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// mostOpen is two seconds of a viewer's Pings. Those that find no room are answered from the earlier ones.
	mostOpen = 8
	// The tightest proof is kept for so long, which filters out the jitter on the way to the camera.
	keepProof = time.Second
	// A deferred Pong is sent again after repeatAfter, since a first picture waits for it.
	repeatAfter = 25 * time.Millisecond
	// longAgo is further back than any Stamp is read.
	longAgo = Stamp(time.Hour / time.Millisecond)
)

// Answerer tells one peer the camera's clock, in a way that no pause of this relay can make too low.
//
// A Ping is settled only by a reading that was asked for after it came. That gives a bound in terms of the
// peer's own clock, which rests on the order of events alone. Later Pings are answered at once, by carrying
// that bound forward by their stamps. This relay's clock can raise such an answer, and never lowers it.
//
// So only a peer's first Ping waits for the camera. The zero Answerer is ready to use.
type Answerer struct {
	open     []question    // in order of arrival
	settled  units.Instant // when the reading was asked for that they were last held against
	timeline uint32
	proof    proof
	// deferred is how many more times the proof is to be sent unasked, and sendAt when next.
	deferred int
	sendAt   units.Instant
}

// question is a Ping that no reading has settled yet.
type question struct {
	sent    Stamp
	urgent  bool
	arrived units.Instant
}

// proof says that the camera's clock read no more than clock when the peer's read sent, unless that is zero.
type proof struct {
	sent        Stamp
	clock, from media.Timestamp
}

// at carries the proof to another reading of the peer's clock.
func (p proof) at(sent Stamp) media.Timestamp { return p.clock.AtMost(sent.since(p.sent)) }

// Ask takes a Ping. If its sender has to wait for a reading, the camera's Readings say so.
func (a *Answerer) Ask(arrived units.Instant, ping Ping, camera *media.Camera) {
	if ping.Sent == 0 {
		return
	}
	a.settle(camera)
	urgent := ping.Urgent || a.proof.sent == 0 && !a.Waiting()
	if urgent {
		camera.Readings.Wanted = max(camera.Readings.Wanted, arrived)
		a.open = a.open[:min(len(a.open), mostOpen-1)]
		a.settled = 0 // if it was read late, its reading may have come already
	}
	if len(a.open) < mostOpen {
		a.open = append(a.open, question{ping.Sent, urgent, arrived})
	}
}

// Waiting reports whether the peer is owed a Pong as soon as a reading comes.
func (a *Answerer) Waiting() bool {
	return slices.ContainsFunc(a.open, func(q question) bool { return q.urgent })
}

// Answer is Ask, and puts the camera's clock in the Ping's Pong. It reports whether that is proved. If not, it is
// this relay's estimate, by which another relay may drop frames meanwhile, but which no viewer must be told.
func (a *Answerer) Answer(arrived units.Instant, ping Ping, camera *media.Camera, pong *Pong) (proved bool) {
	pong.Clock, pong.HasClock = camera.Clock.Wary(arrived), camera.Clock.Known()
	if pong.HasClock && !camera.Readings.Remote {
		*a, pong.From = Answerer{}, camera.Readings.Newest.From
		return true
	}
	if a.Ask(arrived, ping, camera); a.proof.sent == 0 {
		if pong.HasClock {
			pong.Since = (ping.Sent - longAgo) | 1
		}
		return false
	}
	// Our own estimate is the higher if it is the peer's clock, or the camera's, that has stood still.
	pong.Clock = later(pong.Clock, a.proof.at(ping.Sent))
	pong.Since, pong.From = a.proof.sent, a.proof.from
	return true
}

// Due returns when a deferred Pong is to be sent. Call it whenever a reading has come while the Answerer is Waiting.
func (a *Answerer) Due(camera *media.Camera) units.Instant {
	if a.settle(camera); a.deferred == 0 {
		return units.Never
	}
	return a.sendAt
}

// Defer makes pong the deferred one that is Due.
func (a *Answerer) Defer(now units.Instant, pong *Pong) {
	a.deferred, a.sendAt = a.deferred-1, now.Add(repeatAfter)
	pong.Echo, pong.Since = a.proof.sent, a.proof.sent
	pong.Clock, pong.HasClock, pong.From = a.proof.clock, true, a.proof.from
}

// settle answers the questions that came before the newest reading was asked for.
func (a *Answerer) settle(camera *media.Camera) {
	if a.timeline != camera.Timeline {
		a.timeline, a.proof, a.deferred = camera.Timeline, proof{}, 0
	}
	if camera.Readings.Newest.Asked == a.settled {
		return
	}
	a.settled = camera.Readings.Newest.Asked
	a.open = slices.DeleteFunc(a.open, func(q question) bool {
		clock, ok := camera.Readings.Newest.Before(q.arrived)
		if !ok {
			return false
		}
		if q.urgent {
			a.deferred, a.sendAt, clock = 2, q.arrived, later(clock, camera.Clock.Wary(q.arrived))
		}
		if kept := a.proof; q.urgent || kept.sent == 0 || q.sent.since(kept.sent).Abs() > keepProof || clock.Sub(kept.at(q.sent)) <= 0 {
			a.proof = proof{q.sent, clock, camera.Readings.Newest.From}
		}
		return true
	})
}

func later(t, u media.Timestamp) media.Timestamp {
	if u.Sub(t) > 0 {
		return u
	}
	return t
}
