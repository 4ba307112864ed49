package relay

import (
	"testing"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A displaced publisher stands by too, and its session may be the older.
func TestACameraIsNotMissingWhileAnyOfItsPublishersStandsByForALostRelay(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		partners []session.Address
		missing  bool
	}{
		{"none stands by", nil, true},
		{"one does, for a relay that is heard and has no such camera", []session.Address{third}, true},
		{"the older does for the lost relay", []session.Address{next, third}, false},
		{"the newer does", []session.Address{third, next}, false},
	} {
		b := newBench(10)
		b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1})
		b.mute[next] = true
		b.hearAllButNext(2 * cluster.LostAfter)
		for _, partner := range tc.partners {
			id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Steered: true, Insist: true})
			b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindStanding, control.Standing{Partner: partner}))
		}
		if _, no := b.offer(session.Request{Role: session.Watch, Camera: "cam"}); no.Reason == session.NotKnown != tc.missing || no.Reason == session.NoCamera {
			t.Errorf("%s: a plain player is told %+v", tc.rule, no)
		}
	}
}
