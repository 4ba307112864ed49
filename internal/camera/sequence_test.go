package camera

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// playThrough returns the decoder of a file once so many pictures have come out, and which of them count as damaged.
func playThrough(t *testing.T, file string, pictures int) (d *decoder, damaged []int) {
	d = testkit.Must(open(t.Context(), pipeOf(t, file)))
	t.Cleanup(func() { d.close(nil) })
	for n := range pictures {
		eventually(t, "its packet is read", func() bool { return int(d.Packets.Load()) >= n })
		if testkit.Must(d.next()).damaged {
			damaged = append(damaged, n)
		}
	}
	return d, damaged
}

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

func TestThePicturesOwnOrderTellsOfTheirBFrames(t *testing.T) {
	const x264 = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1" + withoutBanner
	const x265 = "-c:v libx265 -preset ultrafast -x265-params info=0:pools=1:frame-threads=1:b-adapt=0:rc-lookahead=10:bframes="
	for _, tc := range []struct {
		name, options string
		want          int
	}{
		{"flight.h264", x264 + " -bf 0", 0}, {"flight.h264", x264 + " -bf 1", 2}, {"flight.h264", x264 + " -bf 8", 10},
		{"flight.hevc", x265 + "0", 0}, {"flight.hevc", x265 + "4", 6},
	} {
		source, _ := playThrough(t, encodeTo(t, tc.name, "-g 45 "+tc.options), 100)
		d := &dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
		d.connect(source, frameTime, []picture{{arrived: time.Now()}})
		if got := int(d.meter.Delay().Reordering / frameTime); got != tc.want {
			t.Errorf("%s: got %d, want %d", tc.options, got, tc.want)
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
