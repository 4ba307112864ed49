package camera

import (
	"slices"
	"testing"
)

// As when a server passes on what is left of a drone's stream.
func TestALossBeforeTheContainerWasMadeIsNoticed(t *testing.T) {
	const x264 = "-c:v libx264 -preset veryfast -threads 1 -g 60 -sc_threshold 0 "
	for _, name := range []string{"flight.ts", "flight.flv", "flight.h264"} {
		for _, options := range []string{"-bf 0", "-bf 3", "-bf 3 -x264-params open-gop=1", "-flags +ildct", "-bf 0 -intra-refresh 1"} {
			if _, got := playThrough(t, encodeTo(t, name, x264+options), 100); len(got) > 0 {
				t.Errorf("%s, %s: with no loss, these count as damaged: %v", name, options, got)
			}
		}
		_, got := playThrough(t, encodeTo(t, name, x264+`-bf 0 -bsf:v noise=amount=0:drop=between(n\,20\,24)`), 100)
		if !slices.Contains(got, 22) || !slices.Contains(got, 54) || slices.Contains(got, 15) || slices.Contains(got, 62) {
			t.Errorf("%s: these count as damaged: %v", name, got)
		}
	}
}

func TestALossJustAfterAKeyframeIsNoticedInAContainerWithAHeader(t *testing.T) {
	const x264 = "-c:v libx264 -preset veryfast -threads 1 -g 40 -sc_threshold 0 -bf 0 "
	_, got := playThrough(t, encodeTo(t, "flight.flv", x264+`-bsf:v noise=amount=0:drop=between(n\,41\,45)`), 100)
	if !slices.Contains(got, 60) || slices.Contains(got, 30) || slices.Contains(got, 85) {
		t.Errorf("these count as damaged: %v", got)
	}
	_, got = playThrough(t, encodeTo(t, "flight.flv", x264+`-intra-refresh 1 -bsf:v noise=amount=0:drop=between(n\,20\,24)`), 100)
	if !slices.Contains(got, 60) || slices.Contains(got, 90) {
		t.Errorf("with a gradual refresh, these count as damaged: %v", got)
	}
}
