package overview

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/gateways"
)

func TestAGatewayIsSilentOnlyIfItCannotHaveReportedElsewhere(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		said    gateways.State
		heardMs int64
		relays  int
		want    gateways.State
	}{
		{"it was heard lately", gateways.Ready, 9000, 1, gateways.Ready},
		{"it was not", gateways.Ready, 11_000, 1, gateways.Silent},
		{"it never finished its drain", gateways.Draining, 11_000, 1, gateways.Silent},
		{"it said goodbye", gateways.Stopped, 600_000, 1, gateways.Stopped},
		{"its turns went to relays on other pages", gateways.Ready, 50_000, 100, gateways.Ready},
	} {
		c := Merge([]Report{{Gateways: []Gateway{{Report: gateways.Report{State: tc.said}, HeardMs: tc.heardMs}}}}, 0)
		if c.MarkSilentGateways(tc.relays); c.Gateways[0].State != tc.want {
			t.Errorf("%s: it is %s, want %s", tc.rule, c.Gateways[0].State, tc.want)
		}
	}
}
