package age

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Each connection's timestamps start anew. The source is on time at first, and from 20 s as given.
func TestHangingUpHidesNoBacklog(t *testing.T) {
	const away = 2 * second
	right := func(taken, _ time.Duration) time.Duration { return taken - 3*hour }
	sinceConnected := func(_, stamp time.Duration) time.Duration { return stamp }
	for _, tc := range []struct {
		rule    string
		wall    func(taken, stamp time.Duration) time.Duration // in its reports
		backlog curve
		queued  bool // in the connection, and so ended with it
		hangsUp bool
		live    time.Duration // again by then
	}{
		{"with nothing to compare, the connection is kept until the source catches up", nil, ramp(60*second, -500_000, 2*second, 0), false, false, 66 * second},
		{"a wall clock shows that the backlog is still there", right, ramp(60*second, -500_000, 2*second, 0), false, true, 70 * second},
		{"or that it went with the connection", right, step(0, 2*second), true, true, 35 * second},
		{"one that starts anew as well proves nothing", sinceConnected, ramp(60*second, -500_000, 2*second, 0), false, true, 70 * second},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			f := flight{Meter: Meter{Reporting: tc.wall != nil}}
			r := Recovery{Patience: 5 * second}
			var connected, dark time.Duration
			for at := time.Duration(0); at < 2*minute; at += frame {
				arrived, stamp := at, at-connected
				if at >= 20*second && (!tc.queued || connected == 0) {
					arrived += tc.backlog(at)
				}
				if f.picture(at, arrived, stamp); tc.wall != nil && at%(2*second) == 0 && f.Steady() {
					f.Compare(epoch.Add(tc.wall(at, stamp)))
					f.Report(epoch.Add(arrived))
				}
				if !f.Sure() || f.Delay().Late() {
					dark = at
				}
				if f.MayHangUp() && r.HangUp(epoch.Add(arrived), f.Delay(), 0) {
					at += away
					connected = at
					f.Reconnect()
					r.Reconnect()
				}
			}
			if f.judge(t); connected > 0 != tc.hangsUp || dark > tc.live {
				t.Errorf("it last connected at %v, and was last dark at %v", connected, dark)
			}
		})
	}
}

// The source falls so far behind at once that its silence ends the connection.
func TestABacklogThatFormsBetweenTwoConnectionsIsSeen(t *testing.T) {
	const behind, gap = 4 * second, 5 * second
	for _, tc := range []struct {
		rule           string
		origin, cached time.Duration // of the second connection
	}{
		{"by timestamps that carry on after a cached keyframe", 0, 2 * second},
		{"by the wall clock", 5 * hour, 0},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			f := flight{Meter: Meter{Reporting: tc.origin != 0}}
			picture := func(at, arrived, stamp time.Duration) {
				if f.picture(at, arrived, stamp); f.Reporting && at%second == 0 && f.Steady() {
					f.Compare(epoch.Add(at))
					f.Report(epoch.Add(arrived))
				}
			}
			for at := time.Duration(0); at < 30*second; at += frame {
				picture(at, at, at)
			}
			f.Reconnect()
			back := 30*second + gap - behind
			for at := back - tc.cached; at < minute; at += frame {
				picture(at, max(at, back)+behind, tc.origin+at)
			}
			f.judge(t)
		})
	}
}

func TestACameraThatRestartsOwesNothing(t *testing.T) {
	for _, set := range []time.Duration{-hour, -900 * ms, hour} { // its wall clock
		m := Meter{Reporting: true}
		for _, on := range []struct{ from, set time.Duration }{{0, 0}, {2 * minute, set}} {
			m.Reconnect()
			for at := on.from; at < on.from+minute; at += frame {
				if m.Date(epoch.Add(at), at-on.from, media.SourceDelay{}); m.Steady() {
					m.Compare(epoch.Add(at + on.set))
				}
			}
		}
		if got := m.Delay().Backlog; got != 0 {
			t.Errorf("with its clock set by %v, it is %v behind", set, got)
		}
	}
}

// Its timestamps count frames, and it leaves some out. The log says to restart it, so that must help.
func TestRestartingACameraClearsWhatItsTimestampsLost(t *testing.T) {
	const lost = 600 * ms
	m := Meter{Reporting: true}
	for n, from := range []time.Duration{0, minute + second, 3 * minute} { // the agent hangs up, and then it is restarted
		m.Reconnect()
		stamp := time.Duration(n*n) * hour
		for at := from; at < from+minute; at += frame {
			if during(30*second, 30*second+lost, 1)(at) != 0 {
				continue
			}
			stamp += frame
			if m.Date(epoch.Add(at), stamp, media.SourceDelay{}); m.Steady() && at%second == 0 {
				m.Compare(epoch.Add(at))
			}
		}
	}
	if got := m.Delay().Backlog; got != 0 {
		t.Errorf("it is still %v behind", got)
	}
}

// Its server gives no date, so it sends just what a source does that fell as far behind between the two.
func TestAWallClockThatIsSetBackBetweenTwoConnectionsCostsNoPicture(t *testing.T) {
	if testkit.KnownBug(t, `is taken to be 3s behind`) {
		return
	}
	m := Meter{Reporting: true}
	for _, on := range []struct{ from, set time.Duration }{{0, 0}, {minute + 4*second, -3 * second}} {
		m.Reconnect()
		for at := on.from; at < on.from+minute; at += frame {
			if m.Date(epoch.Add(at), at-on.from, media.SourceDelay{}); m.Steady() {
				m.Compare(epoch.Add(at + on.set))
			}
		}
	}
	if got := m.Delay().Backlog; got != 0 {
		t.Errorf("a source that is on time is taken to be %v behind", got)
	}
}

func TestAWallClockThatIsSetBackCostsNoPictureThoughReportsRunAheadOfTheDate(t *testing.T) {
	const ahead, leftOut = 600 * ms, 900 * ms // by the reports, and of the date's whole seconds
	m := Meter{Reporting: true}
	for _, on := range []struct{ from, set time.Duration }{{0, 0}, {minute + 4*second, -3 * second}} {
		m.Reconnect()
		for at := on.from; at < on.from+minute; at += frame {
			if m.Date(epoch.Add(at), at-on.from, media.SourceDelay{}); m.Steady() {
				m.Dated(leftOut - on.set)
				m.Compare(epoch.Add(at + on.set + ahead))
			}
		}
	}
	if got := m.Delay().Backlog; got != 0 {
		t.Errorf("a source that is on time is taken to be %v behind", got)
	}
}

// It forms in the gap, and the source's wall clock is right.
func TestALongGapBetweenTwoConnectionsHidesNoBacklog(t *testing.T) {
	const behind, gap = 4 * second, 25 * second
	f := flight{Meter: Meter{Reporting: true}}
	for _, from := range []time.Duration{0, minute + gap} {
		f.Reconnect()
		for at := from; at < from+minute; at += frame {
			arrived := at + step(minute, behind)(at)
			if f.picture(at, arrived, at-from); f.Steady() && at%(5*second) == 0 {
				f.Compare(epoch.Add(at))
				f.Report(epoch.Add(arrived))
			}
		}
	}
	f.judge(t)
}
