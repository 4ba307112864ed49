package beat_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/beat"
)

const ms = time.Millisecond

// wire is a Bus that holds one message.
type wire struct{ message []byte }

func (w *wire) Subscribe(string)                 {}
func (w *wire) Unsubscribe(string)               {}
func (w *wire) Publish(_ string, message []byte) { w.message = message }

func TestARelayFollowsTheLeadsClockOnlyWhenItsOwnIsSurelyOut(t *testing.T) {
	for _, tc := range []struct {
		rule             string
		ahead, out, back time.Duration
		corrected        time.Duration
	}{
		{"clocks in tune are left alone", 4 * ms, ms, ms, 0},
		{"so are those that a lopsided path only seems to part", 0, 90 * ms, 10 * ms, 0},
		{"one that is ahead is put back", 300 * ms, ms, ms, 300 * ms},
		{"and one that is behind, by whatever", -time.Hour, 20 * ms, 20 * ms, -time.Hour},
	} {
		bus, wall, now := new(wire), time.Unix(1.8e9, 0), units.Instant(time.Minute)
		lead, other := beat.NewChorus("lead", bus), beat.NewChorus("other", bus)
		lead.Set(now, wall)
		other.Set(now, wall.Add(tc.ahead))
		other.Ask(now, "lead")
		if lead.Heard(now.Add(tc.out), bus.message) != nil || other.Heard(now.Add(tc.out+tc.back), bus.message) != nil {
			t.Fatal("a call was refused")
		}
		_, leads := lead.Count(now, time.Second*7)
		_, others := other.Count(now, time.Second*7)
		if other.Offset() != tc.corrected || leads.Sub(others).Abs() > 5*ms {
			t.Errorf("%s: corrected by %v, which leaves the beats %v apart", tc.rule, other.Offset(), leads.Sub(others))
		}
	}
}
