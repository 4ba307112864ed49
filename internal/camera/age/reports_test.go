package age

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// showing dates a picture, and reports whether it passes for fresh.
func showing(m *Meter, arrived, stamp time.Duration) bool {
	dated, ok := m.Date(epoch.Add(arrived), stamp, media.SourceDelay{})
	return ok && !m.Delay().Late() && epoch.Add(arrived).Sub(dated) < media.Deadline
}

// With --source-clock, a report each second says when its picture was truly taken.
func TestAClockThatIsVouchedForIsAlwaysHeeded(t *testing.T) {
	for _, tc := range []struct {
		rule        string
		delay, skew curve
		restamps    bool // a server on the way stamps pictures as it passes them on
		mayLose     time.Duration
	}{
		{"a backlog that grows by 60 ms a minute", ramp(0, 1000, 0, hour), drift(0), false, 2 * second},
		{"a backlog that only the reports show", step(minute, 2*second), drift(0), true, 2 * second},
		{"and that goes away again", func(at time.Duration) time.Duration {
			return step(minute, 2*second)(at) - ramp(2*minute, 500_000, 0, 2*second)(at)
		}, drift(0), true, 2*second + 2*reportStands},
		{"timestamps that drift lose nothing", jitter(20 * ms), drift(-1000), false, 3 * second},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			m := Meter{Synchronised: true}
			var oldest, lost time.Duration
			for at := time.Duration(0); at < hour; at += frame {
				arrived, stamp := at+tc.delay(at), at+tc.skew(at)
				if tc.restamps {
					stamp = arrived
				}
				shown := showing(&m, arrived, stamp)
				if at%second == 0 && m.Steady() {
					m.Report(epoch.Add(at))
				}
				if shown && !m.Delay().Late() {
					oldest = max(oldest, arrived-at)
				} else if arrived-at < media.Deadline/2 {
					lost += frame
				}
			}
			if oldest > media.Deadline || lost > tc.mayLose {
				t.Errorf("a picture %v old was shown, and %v of fresh ones were not", oldest, lost)
			}
		})
	}
}

// A source that owns up to a second in each report, which RFC 3550 has it send every five or six.
func TestNoPictureIsShownBeforeTheFirstReportCanHaveCome(t *testing.T) {
	m := Meter{Reporting: true}
	for at := time.Duration(0); at < minute; at += frame {
		if showing(&m, at+second, at) {
			t.Fatalf("at %v a picture 1 s old was shown", at)
		}
		if at > 0 && at%(6*second) == 0 {
			m.Report(epoch.Add(at))
		}
	}
}

func TestAReportIsWaitedForNoLongerThanNeedBe(t *testing.T) {
	const never, steady = -1, 1100 * ms
	m, at := Meter{Reporting: true}, time.Duration(0)
	for _, connection := range []struct {
		rule                  string
		reportsAt, says, want time.Duration
	}{
		{"the first report ends the wait", 3 * second, 0, 3 * second},
		{"as does one that is nonsense", 3 * second, hour, 3 * second},
		{"a source that sends none is shown in the end", never, 0, firstReport},
		{"and is not waited for again", 8 * second, 0, steady},
		{"unless it has reported since", 4 * second, 0, 4 * second},
	} {
		m.Reconnect()
		first := time.Duration(never)
		for since := time.Duration(0); since < 10*second; since, at = since+frame, at+frame {
			if showing(&m, at, at) && first == never {
				first = since
			}
			if since == connection.reportsAt {
				m.Report(epoch.Add(at - connection.says))
			}
		}
		if (first - connection.want).Abs() > 200*ms {
			t.Errorf("%s: the first picture was shown after %v, want %v", connection.rule, first, connection.want)
		}
	}
}
