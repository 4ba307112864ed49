package camera

import (
	"bufio"
	"bytes"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestWhatIsMissingIsNamed(t *testing.T) {
	for want, src := range map[string]source.Source{
		"a source is a file":   {Name: "nothing.mp4"},
		"--listen takes":       {Name: "test", Listen: true},
		"--source-clock takes": {Name: "rtmp://dock/live", Synchronised: true},
		"rendezvous":           {Name: "srt://dock:9000?mode=rendezvous"},
	} {
		if _, err := New(Config{Source: src}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", src.Name, err)
		}
	}
	t.Setenv("PATH", "")
	if _, err := New(Config{Source: source.Source{Name: "test"}}); err == nil || !strings.Contains(err.Error(), "apt install ffmpeg") {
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
