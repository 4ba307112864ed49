// Package telemetry gathers what is known of a camera beside its video, from the source's KLV or from JSON
// that is posted, and says which of it goes with each picture.
package telemetry

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// At 100 a second, mostReadings of KLV outlast a recording's longest piece. Posts outlast a queue of minutes too.
	mostReadings, mostPosts = 6400, 32_000
	// KLV is taken to be on its video's clock if the quickest of each bear that out to within sameClock. It may come up to trailing after its picture.
	sameClock, trailing = 5 * time.Second, 500 * time.Millisecond
)

// Log is a camera's recent readings. The zero Log is ready to use, and a nil one has none. It is safe for concurrent use.
type Log struct {
	// Paused, if set, says how long what is read at that time may have waited for this process to run.
	Paused func(now time.Time) time.Duration

	camera *Log // which has what is posted, if this is a connection's

	// See recorded.go.
	upstream, leftOut atomic.Int64
	lone              bool

	mu          sync.Mutex
	datalink    datalink
	last        reading       // of KLV, even if it said nothing new
	measured    time.Time     // the same, on a clock that goes by its timestamps
	highest     time.Duration // of those, since B-frames take them back
	highestAt   time.Time     // on that clock
	link        time.Duration // see Link
	klv, posted []reading
	timelines   timelines
	order       order // of the KLV that said something new
}

type reading struct {
	json    string
	arrived time.Time
	carried time.Duration // by how much its oldest value may be older

	// Of KLV: its timestamp, and when the quickest with such timestamps would have come if it was stamped zero.
	stamp     time.Duration
	quickest  time.Time
	unstamped bool          // its stamp is only that of the picture before it
	after     time.Duration // the timestamp of that picture
	step      step          // the last of such timestamps
}

func keep(readings []reading, r reading, most int) []reading {
	return append(readings[max(0, len(readings)+1-most):], r)
}

// Connection returns the Log for a new connection to the source. It has what is posted to l, and timestamps and KLV of its own.
func (l *Log) Connection() *Log { return &Log{camera: l} }

// Link says how much of its pictures' age is their link's, which their KLV has crossed with them.
func (l *Log) Link(delay time.Duration) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.link = delay
}

// KLV takes what has come with that timestamp. It ignores all but whole packets of MISB ST 0601.
func (l *Log) KLV(now time.Time, stamp time.Duration, klv []byte) {
	l.take(reading{arrived: now, stamp: stamp}, klv)
}

// KLVAfter takes what has no timestamp on the video's clock, and came after the picture with that one.
func (l *Log) KLVAfter(now time.Time, stamp time.Duration, klv []byte) {
	l.take(reading{arrived: now, stamp: stamp, unstamped: true}, klv)
}

func (l *Log) take(r reading, klv []byte) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	r.quickest, r.after = r.arrived.Add(-r.stamp), l.timelines.at(r.arrived).last
	step := r.stamp - l.highest
	switch {
	case l.last.arrived.IsZero():
		l.measured = r.arrived
	case step > 0: // a stall's packets come all at once
		l.measured = l.measured.Add(max(0, l.highestAt.Add(step).Sub(l.measured)))
	default:
		l.measured = l.measured.Add(r.arrived.Sub(l.last.arrived))
	}
	if l.last.arrived.IsZero() || step > 0 || step < -reordered {
		l.highest, l.highestAt = r.stamp, l.measured
	}
	if r.stamp > l.last.stamp-reordered {
		r.quickest = earlier(r.quickest, l.last.quickest)
	}
	if l.last = r; l.datalink.take(l.measured, klv) {
		r.json, r.carried = l.datalink.json(l.measured)
		r.step = l.stepTo(r)
		l.klv = keep(l.klv, r, mostReadings)
	}
}

// Post takes a compact object, which holds from now on.
func (l *Log) Post(now time.Time, json string) {
	var waited time.Duration
	if l.Paused != nil {
		waited = l.Paused(now)
	}
	l.PostLate(now, waited, json)
}

// PostLate is Post for an object that may have waited so long to be read.
func (l *Log) PostLate(now time.Time, waited time.Duration, json string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.posted = keep(l.posted, reading{json: json, arrived: now, carried: waited}, mostPosts)
}

// Video takes each picture as it arrives.
func (l *Log) Video(now time.Time, stamp time.Duration) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timelines.follow(now, stamp)
}

// Date says when a recent picture was captured, by which it is matched with what has no timestamp.
func (l *Log) Date(stamp time.Duration, captured time.Time) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.timelines.date(stamp, captured)
}

// At returns the newest readings that are no later than the picture with that timestamp, which arrived then.
func (l *Log) At(stamp time.Duration, arrived time.Time) media.Telemetry {
	if l == nil {
		return media.Telemetry{}
	}
	l.mu.Lock()
	t := l.timelines.at(arrived)
	l.mu.Unlock()
	var captured time.Time
	if !t.unsettled() && !(l.lone && t.origin.IsZero()) {
		captured = t.captured(stamp, arrived)
	}
	return l.at(stamp, arrived, captured, !t.origin.IsZero())
}

// at is At for a picture that was captured then, or unless that is dated, that came then. If it is zero, nothing is matched by its arrival.
func (l *Log) at(stamp time.Duration, arrived, captured time.Time, dated bool) media.Telemetry {
	klv := l.klvAt(stamp, arrived, captured, dated)
	posted := cmp.Or(l.camera, l).postedAt(captured)
	switch { // the two have one age, so neither may make the other stale
	case posted.JSON == "" || posted.Stale() && klv.JSON != "" && !klv.Stale():
		return klv
	case klv.JSON == "" || klv.Stale() && !posted.Stale():
		return posted
	}
	return media.Telemetry{JSON: beside(klv.JSON, posted.JSON), Age: max(klv.Age, posted.Age), ByArrival: true}
}

func (r reading) aged(age time.Duration, byArrival bool) media.Telemetry {
	if r.json == "{}" {
		return media.Telemetry{}
	}
	return media.Telemetry{JSON: r.json, Age: max(age, 0) + r.carried, ByArrival: byArrival}
}

func (l *Log) klvAt(stamp time.Duration, arrived, captured time.Time, dated bool) media.Telemetry {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.timelines.at(arrived)
	quickest, due := earlier(arrived.Add(-stamp), t.quickest), captured // for KLV that was measured then to come
	if dated {
		due = due.Add(l.link)
	}
	for _, r := range slices.Backward(l.klv) {
		age, since := stamp-r.stamp, arrived.Sub(r.arrived)
		oneClock := (t.covers(r.arrived) || t.followed(r)) && min((age-since).Abs(), quickest.Sub(r.quickest).Abs()) <= sameClock
		byArrival := !oneClock || r.unstamped
		if byArrival && r.arrived.After(due) || t.outran(r, arrived) {
			continue
		}
		if !oneClock {
			// It is no newer than the picture that it came after, with which it may have waited.
			if age = due.Sub(r.arrived); !t.heard.IsZero() && t.covers(r.arrived) {
				age = max(age, stamp-r.after)
			}
		}
		if age > -time.Millisecond && since > -trailing {
			return r.aged(age, byArrival)
		}
	}
	return media.Telemetry{}
}

func (l *Log) postedAt(captured time.Time) media.Telemetry {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := sort.Search(len(l.posted), func(i int) bool { return l.posted[i].arrived.After(captured) }); n > 0 {
		return l.posted[n-1].aged(captured.Sub(l.posted[n-1].arrived), true)
	}
	return media.Telemetry{}
}
