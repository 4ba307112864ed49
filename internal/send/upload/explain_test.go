package upload_test

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAFarCameraIsBlamedOnItsUplink(t *testing.T) {
	for way, want := range map[time.Duration]string{5 * ms: "", 175 * ms: "the camera's uplink takes 3", 300 * ms: "the camera's uplink takes 6"} {
		relay, hop := publishing(t, 1, camera(), link(20000*kbps, way))
		relay.run(10 * second)
		delay := hop.sender.Onward(relay.now, media.SourceDelay{Decoding: 10 * ms})
		if cause, _ := delay.Explain(); !strings.HasPrefix(cause, want) || want == "" && cause != "" {
			t.Errorf("%v away, %+v is put down to %q", way, delay, cause)
		}
	}
}
