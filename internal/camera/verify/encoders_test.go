package verify

import "testing"

func TestX264sSettingsShowWhatItHoldsBack(t *testing.T) {
	for settings, want := range map[string]int{
		"x264 - core 164 options: threads=4 lookahead_threads=1 sliced_threads=0 bframes=3 rc_lookahead=40 rc=crf": 40,
		"x264 - core 164 options: threads=5 lookahead_threads=5 sliced_threads=1 bframes=0 rc=crf":                 0,
		"another encoder: threads=4": 0,
	} {
		if got := x264Holds([]byte(settings)); got != want {
			t.Errorf("%s: got %d frames", settings, got)
		}
	}
}

// The figures are how many pictures went into x265 before one came out, less its B-frames.
func TestWhatX265SaysThatItHoldsBackIsCounted(t *testing.T) {
	for options, want := range map[string]int{
		"frame-threads=1 bframes=0 rc-lookahead=0":  0,
		"frame-threads=5 bframes=0 rc-lookahead=0":  5,
		"frame-threads=4 bframes=4 rc-lookahead=20": 26,
	} {
		if got := readOpening([]byte("x265 (build 199) - options: " + options)).Held; got != want {
			t.Errorf("%s: got %d", options, got)
		}
	}
}

func TestALookaheadOutlivesAConnectionToTheSameEncoder(t *testing.T) {
	last := Opening{SPS: "a", Said: true, Held: 40}
	for _, tc := range []struct {
		rule string
		next Opening
		want int
	}{
		{"one in mid-stream hears no settings", Opening{SPS: "a"}, 40},
		{"another SPS is another encoder's", Opening{SPS: "b"}, 0},
		{"new settings stand", Opening{SPS: "a", Said: true, Held: 1}, 1},
	} {
		if got := tc.next.After(last).Held; got != tc.want {
			t.Errorf("%s: got %d", tc.rule, got)
		}
	}
}

func FuzzOpening(f *testing.F) {
	f.Add([]byte("\x01\x42\xc0\x1e\xff\xe1\x00\x04\x67\x42\xc0\x1ex264 - core 164 threads=4"))
	f.Add([]byte("\x00\x00\x01\x67\x42\x00\x00\x01x264 - core 164 threads=4"))
	f.Fuzz(func(_ *testing.T, packet []byte) { readOpening(packet) })
}
