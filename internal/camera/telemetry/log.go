// Package telemetry gathers what is known of a camera beside its video, from the source's KLV or from JSON
// that is posted, and says which of it goes with each picture.
package telemetry

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// mostReadings of each kind outlast the longest delay at 100 a second.
	mostReadings = 3200
	// KLV is taken to be on its video's clock if their arrivals bear that out to within sameClock. It may come up to trailing after its picture.
	sameClock, trailing = 5 * time.Second, 500 * time.Millisecond
)

// Log is a camera's recent readings. The zero Log is ready to use, and a nil one has none. It is safe for concurrent use.
type Log struct {
	mu          sync.Mutex
	datalink    datalink
	klv, posted []reading
	// origin is the capture of a picture that is stamped zero, going by the last that was dated.
	origin time.Time
}

type reading struct {
	json    string
	arrived time.Time
	stamp   time.Duration // of KLV
	carried time.Duration // by how much the oldest value is from an earlier packet
}

func keep(readings []reading, r reading) []reading {
	return append(readings[max(0, len(readings)+1-mostReadings):], r)
}

// KLV takes what has come with that timestamp. It ignores all but whole packets of MISB ST 0601.
func (l *Log) KLV(now time.Time, stamp time.Duration, klv []byte) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.datalink.take(now, klv) {
		return
	}
	// An encoder may go on repeating what it last heard. If that has a time, it shows that nothing has been measured since.
	r := reading{arrived: now, stamp: stamp}
	r.json, r.carried = l.datalink.json(now)
	if n := len(l.klv); n == 0 || l.klv[n-1].json != r.json || !strings.Contains(r.json, `"time":`) {
		l.klv = keep(l.klv, r)
	}
}

// post takes a compact object, which holds from now on.
func (l *Log) post(now time.Time, json string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.posted = keep(l.posted, reading{json: json, arrived: now})
}

// Date says when a picture was captured, by which it is matched with what is posted.
func (l *Log) Date(stamp time.Duration, captured time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.origin = captured.Add(-stamp)
}

// At returns the newest readings that are no later than the picture with that timestamp, which arrived then.
func (l *Log) At(stamp time.Duration, arrived time.Time) media.Telemetry {
	if l == nil {
		return media.Telemetry{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	klv, posted := l.klvAt(stamp, arrived), l.postedAt(stamp, arrived)
	switch { // the two have one age, so neither may make the other stale
	case posted.JSON == "" || posted.Stale() && klv.JSON != "" && !klv.Stale():
		return klv
	case klv.JSON == "" || klv.Stale() && !posted.Stale():
		return posted
	}
	return media.Telemetry{JSON: klv.JSON[:len(klv.JSON)-1] + "," + posted.JSON[1:], Age: max(klv.Age, posted.Age)}
}

func (r reading) aged(age time.Duration) media.Telemetry {
	if r.json == "{}" {
		return media.Telemetry{}
	}
	return media.Telemetry{JSON: r.json, Age: max(age, 0) + r.carried}
}

func (l *Log) klvAt(stamp time.Duration, arrived time.Time) media.Telemetry {
	for _, r := range slices.Backward(l.klv) {
		age, since := stamp-r.stamp, arrived.Sub(r.arrived)
		if (age - since).Abs() > sameClock { // it has a clock of its own, or the video's has jumped
			age = since
		}
		if age > -time.Millisecond && since > -trailing {
			return r.aged(age)
		}
	}
	return media.Telemetry{}
}

func (l *Log) postedAt(stamp time.Duration, arrived time.Time) media.Telemetry {
	captured := l.origin.Add(stamp)
	if late := arrived.Sub(captured); late < 0 || late > media.LongestDelay {
		captured = arrived
	}
	for _, r := range slices.Backward(l.posted) {
		if !r.arrived.After(captured) {
			return r.aged(captured.Sub(r.arrived))
		}
	}
	return media.Telemetry{}
}
