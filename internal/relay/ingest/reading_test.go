package ingest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// pings keeps when each Ping was sent, in milliseconds from the start.
type pings []control.Stamp

func (p *pings) Send(_ session.ID, head, _ []byte) {
	_, body, _ := control.Parse(head)
	*p = append(*p, testkit.Must(control.ParsePing(body)).Sent-control.StampAt(start))
}

func TestACameraIsAskedAtOnceForAnyoneWhoWaitsButNeverFlooded(t *testing.T) {
	for rule, tc := range map[string]struct {
		asking, answered time.Duration // questions come every millisecond until then, and the camera answers then
		want             pings
	}{
		"a near camera is asked once":        {answered: 30 * ms, want: pings{1}},
		"a silent one is asked ever less":    {answered: time.Hour, want: pings{1, 51, 151, 351, 751}},
		"a crowd's questions share one Ping": {asking: 120 * ms, answered: 160 * ms, want: pings{1, 51, 101, 151}},
	} {
		var sent pings
		camera := media.Camera{Readings: media.Readings{Remote: true}}
		s := New(start, Config{Steered: true, Out: &sent, Rand: rand.New(rand.NewPCG(1, 1)), Counts: &Counts{}})
		s.Attach(&camera)
		for since := time.Duration(0); since < 5*second; since += ms {
			now := start.Add(since)
			if s.hurry(now); since <= tc.asking {
				camera.Readings.Wanted = now
			}
			if since == tc.answered {
				camera.Readings.Take(media.Reading{Asked: now})
			}
		}
		if !slices.Equal(sent, tc.want) {
			t.Errorf("%s: Pings left at %v ms, want %v", rule, sent, tc.want)
		}
	}
}
