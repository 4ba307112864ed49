package archiver

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// A clip goes on in another file where the size that is listed changes.
func TestTheSizeOfMPEGVideoIsKnown(t *testing.T) {
	t.Parallel()
	for options, codec := range map[string]ingest.Codec{
		"mpeg1video": ingest.MPEG2, "mpeg2video": ingest.MPEG2, "mpeg4": ingest.MPEG4, "mpeg4 -bf 2 -aspect 7:3": ingest.MPEG4,
	} {
		for _, size := range []string{"96x64", "322x182"} {
			p, ok := parametersOf(encode(codec, size, 1, "-c:v "+options+" -f mpegts").units[0])
			if got := fmt.Sprintf("%dx%d", p.width, p.height); !ok || got != size {
				t.Errorf("%s of %s is taken for %s", options, size, got)
			}
		}
	}
}
