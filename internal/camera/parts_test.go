package camera

import (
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
