package camera

import (
	"strings"
	"testing"
)

func TestAnyOtherStreamThatNeverComesGetsShortProbes(t *testing.T) {
	const missing = "Could not find codec parameters for stream "
	for warnings, want := range map[string]bool{
		missing + "0 (Video: h264)\n":                                 false,
		missing + "1 (Audio: aac)\n":                                  true,
		missing + "0 (Video: h264)\n" + missing + "1 (Video: h264)\n": true,
	} {
		if got := <-watchWarnings(strings.NewReader(warnings)); got != want {
			t.Errorf("after %q: %v", warnings, got)
		}
	}
}
