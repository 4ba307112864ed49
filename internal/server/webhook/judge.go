package webhook

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"
)

const (
	// A camera that moves, fails over or redials is nowhere for a moment, and relays are not asked at one instant.
	// So it must be missing for absentFor, in at least absentRounds that follow each other.
	absentFor, absentRounds = 8 * time.Second, 4
	// longestBreak is the most between two Rounds that follow each other.
	longestBreak = 4 * time.Second
)

// Round is what the relays said when all were asked.
type Round struct {
	Began     time.Time
	Sightings []Sighting
	Clocks    []Reading
	// Doubt says, in words, why there may be other cameras. It is empty if every relay is accounted for.
	Doubt string
}

// Judge turns Rounds into Events. The zero value is ready.
type Judge struct {
	absences map[string]absence
	lastAt   time.Time
	lead     time.Duration // of its clock, in the last Round
	lag      time.Duration // likewise
}

// absence is Rounds in a row without a camera: any, and those with no Doubt.
type absence struct{ any, proved streak }

type streak struct {
	began  time.Time
	rounds int
}

func (s *streak) extend(now time.Time) (long bool) {
	if s.rounds++; s.rounds == 1 {
		s.began = now
	}
	return s.rounds >= absentRounds && now.Sub(s.began) >= absentFor
}

// Consider returns the Events that a Round gives rise to, given each camera's last.
func (j *Judge) Consider(now time.Time, r Round, last map[string]Event) (events []Event) {
	before := j.absences
	if now.Sub(j.lastAt) > longestBreak {
		before = nil
	}
	if j.absences, j.lastAt = map[string]absence{}, now; now.Sub(r.Began) > longestBreak { // this relay was paused, and what it heard may no longer hold
		return nil
	}
	j.lead, j.lag = lead(now, r.Clocks)
	date, sighted := j.Date(now), map[string][]Sighting{}
	for _, s := range r.Sightings {
		sighted[s.Camera] = append(sighted[s.Camera], s)
	}
	for camera, all := range sighted {
		// Two relays have it while it moves, and nothing has changed if either says so, or cannot yet say.
		was := last[camera]
		if slices.ContainsFunc(all, func(s Sighting) bool { return s.State == "" || was.tells(s.State) && s.Edge == was.Data.Edge }) {
			continue
		}
		s := slices.MaxFunc(all, func(a, b Sighting) int { return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Relay, b.Relay)) })
		data := Data{Camera: camera, Relay: s.Relay, Edge: s.Edge, Publisher: s.Publisher}
		if s.State == Late {
			data.Reason = s.Cause
		}
		events = append(events, was.then(date, s.State, s.Since, data))
	}
	for camera, e := range last {
		if sighted[camera] != nil || e.tells(Down) {
			continue
		}
		a, doubt := before[camera], r.Doubt
		if e.Data.Edge != "" { // whose relays cannot be asked
			doubt = "the edge " + e.Data.Edge + " may still have it"
		}
		if doubt != "" {
			a.proved = streak{}
		}
		switch missing := a.any.extend(now); {
		case doubt == "" && a.proved.extend(now):
			events = append(events, e.then(date, Down, 0, Data{Camera: camera, Reason: "no relay has a picture from it"}))
		case doubt != "" && missing && !e.tells(Unknown):
			events = append(events, e.then(date, Unknown, 0, Data{Camera: camera, Edge: e.Data.Edge, Reason: "no relay that answers has a picture from it, but " + doubt}))
		}
		j.absences[camera] = a
	}
	if j.lag > 0 {
		for i := range events {
			events[i].Observed = j.Time(now).UnixMilli()
		}
	}
	return events
}

// tells reports whether a camera's last Event is sure to leave the receiver with that state.
func (e Event) tells(t Type) bool { return e.Type == t && e.Recalled == 0 && e.Doubted == 0 }

// then returns the Event that follows e, which may be zero. Nothing of the relay that judges is in its ID.
func (e Event) then(now time.Time, t Type, since int64, data Data) Event {
	data.Previous = e.Type
	evidence := fmt.Appendln(nil, e.ID, data.Camera, t, data.Relay, since)
	if e.Recalled != 0 {
		evidence = fmt.Appendln(evidence, e.Recalled)
	}
	if e.Doubted != 0 {
		evidence = fmt.Appendln(evidence, e.Doubted)
	}
	next := Event{ID: fmt.Sprintf("evt_%.16x", sha256.Sum256(evidence)), Type: t, At: max(now.UnixMilli(), e.At+1, e.Latest+1), Data: data}
	if time.UnixMilli(next.At).Sub(now) > clockTolerance {
		next.Observed = now.UnixMilli()
	}
	if t == e.Type {
		next.First = cmp.Or(e.First, e.At)
	}
	return next
}
