package camera

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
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
			testkit.Must(d.next())
		}
		eventually(t, "its packets are read", func() bool { return d.Packets.Load() > 40 })
		if got := (&dater{Config: Config{Source: source}, source: d}).held(picture{}); got != tc.want {
			t.Errorf("%s %s: %d pictures are counted, and not %d", tc.name, tc.options, got, tc.want)
		}
		d.close(nil)
	}
}
