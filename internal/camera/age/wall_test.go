package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A source is on time for a minute, and away for a while. Each connection's timestamps start anew.
func TestABacklogIsToldFromAClockThatWasSet(t *testing.T) {
	const never = 1000 * hour
	none := drift(0)
	after := func(size time.Duration) curve { return step(minute, size) }
	for _, tc := range []struct {
		rule    string
		gap     time.Duration
		backlog curve
		// How slow the clock in its reports is, and its server's if that gives a date.
		slow, server curve
		liveBy       time.Duration // after the gap
	}{
		{"a server's date shows that its clock was set back", 4 * second, none, after(3 * second), after(3 * second), 7 * second},
		{"also by a restart", 40 * second, none, after(30 * second), after(30 * second), 7 * second},
		{"or that it was not", 5 * second, after(3 * second), none, none, never},
		{"even if it was never right", 25 * second, after(3 * second), step(0, hour), step(0, hour), never},
		{"a clock that is set hides no backlog that was seen", 4 * second, step(30*second, 2*second), after(3 * second), after(3 * second), never},
		{"nor one that forms as well", 9 * second, after(3 * second), after(3 * second), after(3 * second), never},
		{"a date that stands still proves nothing", 5 * second, after(4 * second), none, func(at time.Duration) time.Duration { return at + hour }, never},
		{"nor does one that was right, and has been kept in a cache", 5 * second, after(4 * second), none, ramp(55*second, 1_000_000, 0, hour), never},
		{"nor one that is set back by more than the reports", 5 * second, after(4 * second), none, after(hour), never},
		{"a clock that was right shows a backlog after any gap", hour, after(5 * second), none, nil, never},
		{"until it has been sent", 25 * second, ramp(2*minute, -500_000, 0, -4*second).plus(after(4 * second)), none, nil, 50 * second},
		{"but may drift while it is off", 10 * hour, none, after(7 * second), nil, 7 * second},
		{"or start up with an old time, until NTP puts it right", 40 * second, none, during(minute, 2*minute, 30*second), nil, 26 * second},
		{"which clears no backlog that was seen", 40 * second, step(30*second, 2*second), during(minute, 2*minute, 30*second), nil, never},
		{"one that was ahead, and now agrees with ours, has been put right", 4 * second, none, step(0, -3*second).plus(after(3 * second)), nil, 7 * second},
		{"which clears no backlog that was seen either", 4 * second, step(30*second, 2*second), step(0, -3*second).plus(after(3 * second)), nil, never},
		{"one that is ahead by less than a backlog hides none", 5 * second, after(4 * second), step(0, -3*second), nil, never},
		{"one that was never right may start up with any", 40 * second, none, step(0, hour).plus(after(30 * second)), nil, 7 * second},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			for seed := range uint64(20) {
				random := rand.New(rand.NewPCG(seed, 7))
				f, back := flight{Meter: Meter{Reporting: true}}, minute+tc.gap
				var dark time.Duration
				for n, from := range []time.Duration{0, back, back + minute + second} { // the agent may hang up
					f.Reconnect()
					fraction := time.Duration(random.Int64N(int64(second))) // that the date leaves out
					for at := from; at < from+minute; at += frame {
						arrived := at + tc.backlog(at) + time.Duration(random.Int64N(int64(10*ms)))
						f.picture(at, arrived, at-from+time.Duration(n*n)*3*hour)
						if (at-from)%(5*second) == 0 && f.Steady() {
							if tc.server != nil {
								f.Dated(tc.server(at) + fraction)
							}
							f.Compare(epoch.Add(at - tc.slow(at)))
							f.Report(epoch.Add(arrived))
						}
						if n == 1 && (!f.Sure() || f.Delay().Total() > media.Deadline/4) {
							dark = at - back
						}
					}
				}
				if f.judge(t); tc.liveBy != never && (dark > tc.liveBy || f.Delay().Total() > media.Deadline/4) {
					t.Fatalf("seed %d: it was last dark %v after the gap, and ended %v old", seed, dark, f.Delay().Total())
				}
			}
		})
	}
}

func (c curve) plus(d curve) curve {
	return func(at time.Duration) time.Duration { return c(at) + d(at) }
}
