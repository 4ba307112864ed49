package camera

import (
	"slices"
	"testing"
)

// As when a server passes on what is left of a drone's stream.
func TestALossOfH265BeforeTheContainerWasMadeIsNoticed(t *testing.T) {
	const x265 = "-s 160x120 -c:v libx265 -preset veryfast -x265-params keyint=60:scenecut=0:pools=none:frame-threads=1:log-level=error:"
	for _, options := range []string{"bframes=0", "bframes=3:open-gop=1", "bframes=4:b-pyramid=0:temporal-layers=1"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			const skipping = `-vf select=mod(n+5\,11) -fps_mode passthrough `
			for _, name := range []string{"flight.ts", "flight.mkv", "flight.hevc"} {
				if _, got := playThrough(t, encodeTo(t, name, skipping+x265+options), 90); len(got) > 0 {
					t.Errorf("%s: the encoder leaves pictures out, and these count as damaged: %v", name, got)
				}
			}
			for _, name := range []string{"flight.ts", "flight.mkv"} {
				_, got := playThrough(t, encodeTo(t, name, x265+options+` -bsf:v noise=amount=0:drop=between(n\,20\,25)`), 90)
				if !slices.Contains(got, 30) || !slices.Contains(got, 45) || slices.Contains(got, 5) || slices.Contains(got, 62) {
					t.Errorf("%s: these count as damaged: %v", name, got)
				}
			}
		})
	}
}
