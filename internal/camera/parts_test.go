package camera

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
)

func TestWhatIsMissingIsNamed(t *testing.T) {
	for want, source := range map[string]Source{
		"a source is a file":   {Name: "nothing.mp4"},
		"--listen takes":       {Name: "test", Listen: true},
		"--source-clock takes": {Name: "rtmp://dock/live", Synchronised: true},
		"rendezvous":           {Name: "srt://dock:9000?mode=rendezvous"},
	} {
		if _, err := New(Config{Source: source}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", source.Name, err)
		}
	}
	t.Setenv("PATH", "")
	if _, err := New(Config{Source: Source{Name: "test"}}); err == nil || !strings.Contains(err.Error(), "apt install ffmpeg") {
		t.Errorf("without ffmpeg: %v", err)
	}
}

func FuzzContainers(f *testing.F) {
	f.Add([]byte("DKIF" + strings.Repeat("\x00", 28) + "\x01\x00\x00\x00" + strings.Repeat("\x00", 9)))
	f.Add([]byte("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00" + "\x09\x00\x00\x0a\x00\x00\x00\x00\x00\x00\x00" + "\x17\x01\x00\x00\x00\x00\x00\x00\x01\x65"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for _, codec := range codecs {
			for r, err := bufio.NewReader(bytes.NewReader(stream)), error(nil); err == nil; {
				_, err = codec.read(r)
			}
		}
	})
}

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
