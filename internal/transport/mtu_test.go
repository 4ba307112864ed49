package transport

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

func TestAPublisherFollowsItsPathsMTU(t *testing.T) {
	e := offline(units.Instant(time.Hour), new(closings))
	var answers [][]byte
	lane := &narrowLane{to: func(datagram []byte) {
		id := stun.NewTransactionIDSetter(transactionID(datagram[8:20]))
		answers = append(answers, stun.MustBuild(id, stun.BindingSuccess, stun.NewShortTermIntegrity(""), stun.Fingerprint).Raw)
	}}
	p := &peer{state: open, caller: &caller{request: session.Request{Role: session.Publish}, socket: lane, lag: session.Lag{Best: new(time.Duration)}}}
	p.local.Ufrag = "publisher"
	p.path = e.pathOf(p, link.Route{Link: lane, Addr: netip.MustParseAddrPort("192.0.2.1:1")})
	e.dialled = map[session.ID]*peer{1: p}
	for _, step := range []struct {
		rule    string
		largest int
		doubted bool
		lasts   time.Duration
		want    int
	}{
		{"a wide path sets no limit", 1252, true, time.Second, 0},
		{"nor does an outage", 0, true, 5 * time.Second, 0},
		{"nor its end", 1472, false, 2 * time.Second, 0},
		{"IPv6 in a tunnel of 1280", 1232, true, 200 * time.Millisecond, 1200},
		{"it narrows further", 900, true, 2 * time.Second, 872},
		{"and stays so", 900, false, time.Minute, 872},
		{"it widens unasked", 1472, false, widenEvery + consentInterval, 0},
		{"a queue with room only for checks is no MTU", 200, true, 2 * time.Second, 0},
	} {
		if lane.largest, lane.room = step.largest, 1<<20; step.doubted {
			e.DoubtMTU()
		}
		for end := e.now.Add(step.lasts); e.now < end; e.now = e.now.Add(10 * time.Millisecond) {
			e.sendChecks(e.now)
			for ; len(answers) > 0; answers = slices.Delete(answers, 0, 1) {
				e.receiveSTUN(p.path.Route, answers[0], e.now)
			}
		}
		if got, spent := e.LargestDatagram(), 1<<20-lane.room; got != step.want || spent > 15_000 {
			t.Errorf("%s: datagrams may have %d bytes, want %d; checks took %d", step.rule, got, step.want, spent)
		}
	}
}
