package bwe

import (
	"testing"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/units"
)

func TestWhatTheTargetFollows(t *testing.T) {
	const k, needs, none = units.Kbps, 1220 * units.Kbps, capacity.Unbounded
	type bounds struct{ low, high units.Bitrate }
	for _, tc := range []struct {
		rule  string
		state rateController
		then  []bounds
		want  units.Bitrate
	}{
		{"with no evidence the flow goes on as it is", rateController{}, []bounds{{0, none}}, needs},
		{"it rises to 85% of what is proved", rateController{}, []bounds{{4000 * k, none}}, 3400 * k},
		{"and is held to 85% of a limit", rateController{}, []bounds{{0, 1400 * k}}, 1190 * k},
		{"which outlasts its bound", rateController{}, []bounds{{0, 1400 * k}, {0, none}}, 1190 * k},
		{"and a looser one", rateController{}, []bounds{{0, 1400 * k}, {0, 2000 * k}}, 1190 * k},
		{"until the link has carried more", rateController{}, []bounds{{0, 1400 * k}, {1420 * k, none}}, needs},
		{"only GCC can say that the flow does not get through", rateController{}, []bounds{{0, 300 * k}}, 1098 * k},
		{"it then falls to 85% of what is served", rateController{congested: true, served: 600 * k}, []bounds{{4000 * k, none}}, 510 * k},
		{"a queue that drains fast raises nothing", rateController{congested: true, served: 9000 * k}, []bounds{{4000 * k, none}}, needs},
		{"nor do repairs hide losses", rateController{congested: true, served: 2000 * k, loss: 0.5}, []bounds{{0, none}}, needs / 2},
	} {
		var got units.Bitrate
		for _, b := range tc.then {
			got = tc.state.target(&capacity.Estimate{Low: b.low, High: b.high}, needs)
		}
		if got != tc.want {
			t.Errorf("%s: target %v, want %v", tc.rule, got, tc.want)
		}
	}
}
