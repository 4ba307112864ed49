package dating

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
)

// Nothing says when the pictures of a bare stream or of AVI are shown, which hides what their encoder waited for.
func TestBFramesThatNoTimestampShowsAreCounted(t *testing.T) {
	for _, tc := range []struct {
		name, options string
		want          int
	}{
		{"clip.m2v", "-c:v mpeg2video -bf 0", 1},
		{"clip.m2v", "-c:v mpeg2video -flags +low_delay", 0},
		{"clip.m2v", "-c:v mpeg2video -bf 2", 3},
		{"clip.m2v", "-c:v mpeg2video -bf 4", 5},
		{"clip.m1v", "-c:v mpeg1video -bf 2", 3},
		{"clip.avi", "-c:v mpeg4 -bf 2", 3},
		{"clip.avi", "-c:v mpeg4 -bf 0", 0},
		{"clip.avi", "-bf 3 -b_strategy 0", 5},
		{"clip.avi", "-bf 0", 0},
	} {
		source := pipeOf(t, clip(t, tc.name, "-frames:v 90 "+tc.options))
		source.Recorded = true
		d := testkit.Must(open(t.Context(), source))
		for range 60 {
			testkit.Must(d.Next())
		}
		eventually(t, "its packets are read", func() bool { return d.Packets.Load() > 40 })
		if got := (&Dater{Config: Config{Source: source}, source: d}).held(decode.Picture{}); got != tc.want {
			t.Errorf("%s %s: %d pictures are counted, and not %d", tc.name, tc.options, got, tc.want)
		}
		d.End(nil)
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
		d := &Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
		d.Connect(source, frameTime, []decode.Picture{{Arrived: time.Now()}})
		if got := int(d.meter.Delay().Reordering / frameTime); got != tc.want {
			t.Errorf("%s: got %d, want %d", tc.options, got, tc.want)
		}
	}
}
