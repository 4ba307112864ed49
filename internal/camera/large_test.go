package camera

import (
	"testing"

	"github.com/steadycast/steadycast/internal/testkit"
)

func TestOnlyLargePacketsOfMPEGTSAreCounted(t *testing.T) {
	const x264 = " -c:v libx264 -preset ultrafast -g 30 -sc_threshold 0 -qp 5"
	const noise = `-vf trim=end_frame=1,scale=640:480,noise=alls=100,loop=-1:1 -frames:v 120`
	for _, tc := range []struct {
		name, options string
		large         bool
	}{{"flight.ts", noise, true}, {"flight.ts", "", false}, {"flight.flv", noise, false}} {
		if d, _ := playThrough(t, encodeTo(t, tc.name, tc.options+x264), 40); testkit.Must(d.next()).large > 0 != tc.large {
			t.Errorf("%+v: %d are", tc, d.large.Load())
		}
	}
}
