// Package age works out when a source's pictures were taken, and what their
// delay is made of. It does no I/O. journal/decisions/cameras/source-age.md has its assumptions,
// and what each would cost if it were false.
package age

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/backlog"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// Reports by a clock that nobody vouches for are taken as they are only early in a connection.
	// Later they hold their own clock's drift and steps too, so only a rise that is neither is heeded.
	heedReportsFor = 30 * time.Second
	// Some cameras put a number in their reports that has nothing to do with their
	// pictures' timestamps. No encoder takes this long.
	absurd = 10 * time.Second
)

// Meter dates the pictures of one source, across its connections.
type Meter struct {
	// Synchronised says that the source's wall clock agrees with ours. No picture
	// is then dated before a report has come, no report is absurd, and each is heeded.
	Synchronised bool
	// Reporting says that this connection can bring reports, so the first is waited for.
	Reporting bool
	// Large counts this connection's pictures that made our decoder hand on the one before them early.
	Large int

	clock     clock
	delay     media.SourceDelay // of the last picture
	connected time.Time         // when this connection's first picture came
	reported  bool              // on this connection
	answered  bool              // on this connection, if only absurdly
	mute      bool              // no report came in the time allowed, or since
	vouched   recent            // on this connection
	proved    time.Duration     // by those, at the last
	rising    rising            // on this connection
	falling   falling           // on this connection
	early     time.Duration     // what its first reports said
	before    time.Duration     // what was counted before the last rise
	taken     time.Time         // the last picture, before what was reported
	newest    time.Time         // the last date given
	way       way
}

// Reconnect says that the next picture comes over a new connection.
func (m *Meter) Reconnect() {
	m.way.reconnect(m.clock.carriesOn)
	m.clock.reconnect()
	m.connected, m.reported, m.answered, m.vouched = time.Time{}, false, false, recent{}
	m.rising, m.falling, m.early, m.before = rising{}, falling{}, 0, 0
}

// Date returns when a picture was taken, given its timestamp and the parts of
// its delay that timestamps do not show. It returns false if that cannot be told,
// or is no later than the last date: the picture must then be dropped.
func (m *Meter) Date(arrived time.Time, stamp time.Duration, known media.SourceDelay) (taken time.Time, ok bool) {
	if m.connected.IsZero() {
		m.connected = arrived
	}
	// A report is handed over only once the source is steady, so until then one may have come.
	if m.Reporting && !m.answered && arrived.Sub(m.connected) >= firstReport && m.Steady() {
		m.mute = true
	}
	// The last connection's report stands until this one has had time to bring its own.
	if m.reported || arrived.Sub(m.connected) < heedReportsFor {
		known.Reported = m.delay.Reported
	}
	baseline := m.clock.Baseline()
	known.Backlog = m.clock.observe(arrived.Add(-known.Latency), stamp, m.Large) // another connection may agree on another latency
	known.Backlog -= m.way.observe(known.RoundTrip, known.Backlog, m.clock.carriesOn, m.Steady())
	if m.Synchronised && m.reported { // what the clock puts down to drift is a guess, which only the next report can bear out
		known.Reported = max(m.proved, known.Reported+m.clock.Baseline()-baseline)
	}
	m.delay, taken = known, arrived.Add(-known.Total())
	m.taken = taken.Add(known.Reported)
	if !m.Sure() || !taken.After(m.newest) {
		return time.Time{}, false
	}
	m.newest = taken
	return taken, true
}

// Least returns the least that the last picture's age can have been as it came, even if it could not be dated.
func (m *Meter) Least() time.Duration { return m.delay.Total() }

// Sure reports whether pictures can be dated. Until then, Delay is only the least that it can be.
func (m *Meter) Sure() bool { return m.Steady() && !m.awaitsReport() }

// Steady reports whether the source runs in real time.
func (m *Meter) Steady() bool { return m.clock.Steady() }

// OnTime reports whether the last picture had no backlog.
func (m *Meter) OnTime() bool { return m.delay.Backlog <= backlog.Noise }

// Excuse says that what has stood as backlog since a picture was last OnTime was our own delay.
func (m *Meter) Excuse() { m.clock.Excuse() }

// Backlog returns the last picture's.
func (m *Meter) Backlog() time.Duration { return m.delay.Backlog }

// Owe corrects the backlog that has been kept across a jump of the timestamps.
func (m *Meter) Owe(more time.Duration) { m.clock.Owe(max(more, -m.clock.Standing())) }

// Forgive says that the last picture had no backlog: its timestamps were only a count, which has been given up.
func (m *Meter) Forgive() { m.clock.Owe(-m.clock.backlog) }

// Report takes the source's own word for when the last picture was taken, which
// is of use once it is Steady. It can make pictures older, and never younger.
func (m *Meter) Report(taken time.Time) {
	beyond := max(0, m.taken.Sub(taken))
	m.answered, m.mute = true, false
	risen := m.rising.observe(m.clock.arrived, m.taken.Sub(taken), m.clock.wall.lag)
	switch {
	case m.Synchronised:
		m.delay.Reported, m.reported = m.vouched.add(m.clock.arrived, beyond), true
		m.proved = m.delay.Reported
		return
	case m.reported && m.clock.arrived.Sub(m.connected) > heedReportsFor:
		if says := min(beyond, m.early+risen); risen > reportJitter && says > m.delay.Reported {
			m.before, m.delay.Reported = m.delay.Reported, says
		}
	case beyond > absurd:
	case !m.reported || beyond > m.delay.Reported:
		m.before, m.delay.Reported, m.early, m.reported = m.early, beyond, beyond, true
	}
	if m.taken.Sub(taken).Abs() > absurd { // it neither bears a delay out nor denies one
		return
	}
	if fallen := m.falling.observe(m.clock.arrived, m.taken.Sub(taken), m.clock.wall.lag); fallen > 0 {
		// A rise is counted less its drift, so all of the fall would wear away what was there before it.
		m.delay.Reported = min(m.delay.Reported, max(m.delay.Reported-fallen, min(beyond, m.before)))
		m.early = min(m.early, m.delay.Reported)
	}
}

// Delay returns what the age of recent pictures is made of.
func (m *Meter) Delay() media.SourceDelay {
	delay := m.delay
	delay.Backlog = max(0, m.clock.standing()-m.way.longer)
	return delay
}
