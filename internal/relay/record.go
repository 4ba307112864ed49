package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// rememberFor covers a relay's restart, and an encoder's wait before it tries again.
	rememberFor = time.Minute
	// A record has so many publishers and encoders, and so many are kept of cameras that are not here.
	maxRivals, maxEncoders, maxNames = 8, 4, 4096
)

// record is all that a relay knows of the publishers of one name. It outlives the camera's
// sessions. Whatever is learnt, from a session or from a carrier, enters it by merge.
type record struct {
	contenders observations      // are sending, to any relay
	rumoured   observations      // may be, by the Bus's word; sentAt is when that was first heard
	encoders   observations      // are stock ones, to be known again if they redial
	shown      observations      // have had the name here
	supplied   observations      // have it where the camera is pulled from, and are of a known age
	announced  control.Publisher // the last to have had the name
}

// contender is one run of a publisher, on this relay's clock.
type contender struct {
	run      control.Run
	name     string // in its token, as is its rank
	rank     uint32
	began    units.Instant
	sentAt   units.Instant // its last video
	yieldsTo control.Run
	relay    session.Address // empty if it is this one, or is not known
	stock    bool            // and sending to this one
	withheld bool            // as in a control.Contender
}

// observation is a publisher as it was at one instant.
type observation struct {
	contender
	encoder likeness // zero but in a record's encoders
	at      units.Instant
	retold  bool // by one who had only kept it
}

func (c contender) observation() observation { return observation{contender: c, at: c.sentAt} }

// id tells a stock encoder by its first session, and any other publisher by its run.
func (e observation) id() control.Run { return cmp.Or(e.encoder.First, e.run) }

// observations has one for each publisher. The one last heard of comes last.
type observations []observation

// merge takes e, unless it is retold and no news. Of two observations of a publisher the newer
// stands, but with the earlier beginning, since word of that can only have been delayed.
func (es *observations) merge(e observation) (taken bool) {
	if i := slices.IndexFunc(*es, func(o observation) bool { return o.id() == e.id() && o.rank == e.rank }); i >= 0 {
		was := (*es)[i]
		// Each retelling makes word seem newer than it is, but the publisher's own age shows that.
		if e.retold && (e.at <= was.at || e.at.Sub(e.began) <= was.at.Sub(was.began)) {
			return false
		}
		if e.at < was.at {
			e.at, e.sentAt, e.withheld, e.relay = was.at, was.sentAt, was.withheld, cmp.Or(was.relay, e.relay)
		}
		e.began, e.yieldsTo = min(e.began, was.began), cmp.Or(e.yieldsTo, was.yieldsTo)
		e.relay, e.name = cmp.Or(e.relay, was.relay), cmp.Or(e.name, was.name)
		if i == len(*es)-1 && i < min(maxEncoders, maxRivals) { // as it is for each of a lone publisher's packets
			(*es)[i] = e
			return true
		}
		*es = slices.Delete(*es, i, i+1)
	}
	if *es = append(*es, e); e.encoder.First != 0 && len(*es) > maxEncoders {
		*es = (*es)[1:]
	} else if len(*es) > maxRivals {
		es.forget(slices.MinFunc(*es, func(a, b observation) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.began, b.began)) }).contender)
	}
	return true
}

func (es *observations) forget(c contender) {
	*es = slices.DeleteFunc(*es, func(e observation) bool { return e.is(c) })
}

// expire drops those that are no newer than t, and returns the rest.
func (es *observations) expire(t units.Instant) observations {
	*es = slices.DeleteFunc(*es, func(e observation) bool { return e.at <= t })
	return *es
}

// byRun returns them in an order that is the same on every relay.
func (es observations) byRun() observations {
	if len(es) < 2 {
		return es
	}
	return slices.SortedFunc(slices.Values(es), func(a, b observation) int { return cmp.Compare(a.run, b.run) })
}

func (es observations) find(run control.Run) (observation, bool) {
	if i := slices.IndexFunc(es, func(e observation) bool { return e.run == run }); i >= 0 {
		return es[i], true
	}
	return observation{}, false
}

func (rec *record) remembered(now units.Instant) observations {
	return rec.encoders.expire(now.Add(-rememberFor))
}

// records are a relay's, by camera.
type records struct {
	byName  map[string]*record
	sweptAt units.Instant
	unasked []string // came from the disk, and other relays may know better
}

// record returns a camera's, which it makes if need be. With no room for it, that is not kept.
func (m *machine) record(now units.Instant, camera string) *record {
	all := &m.records
	if rec := all.byName[camera]; rec != nil {
		return rec
	}
	if now.Sub(all.sweptAt) >= time.Second {
		all.sweptAt = now
		maps.DeleteFunc(all.byName, func(name string, rec *record) bool { return m.cameras[name] == nil && len(rec.remembered(now)) == 0 })
	}
	rec := &record{}
	if m.cameras[camera] != nil || len(all.byName) < maxNames+len(m.cameras) {
		all.byName[camera] = rec
	}
	return rec
}

// report is an observation as it travels, or is stored. Its times are spans, since clocks disagree.
type report struct {
	From      session.Address   `json:"from"`
	Contender control.Contender `json:"contender"`
	Encoder   likeness          `json:"encoder,omitzero"`
	AgoMs     int64             `json:"ago_ms,omitempty"`
}

func (e observation) report(now units.Instant) report {
	return report{e.relay, e.describe(e.at), e.encoder, now.Sub(e.at).Milliseconds()}
}

// observation dates a report that was made at t.
func (r report) observation(t units.Instant) observation {
	at := before(t, r.AgoMs)
	return observation{contender: dated(r.Contender, at, r.From), encoder: r.Encoder, at: at}
}

// dated puts what a relay said at t on this one's clock.
func dated(c control.Contender, t units.Instant, relay session.Address) contender {
	return contender{run: c.Run, name: c.Name, rank: c.Rank, began: before(t, c.AgeMs), sentAt: before(t, c.SilentMs), yieldsTo: c.YieldsTo, withheld: c.Withheld, relay: relay}
}
