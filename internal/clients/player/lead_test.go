package player

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestARelayIsToldHowLongFramesTakeToShowOnceTheyComeTooLateForThat(t *testing.T) {
	for age, want := range map[time.Duration][]string{100 * ms: nil, 375 * ms: {`{"cap":2,"lead_ms":39}`}} {
		r := newRig(nil)
		r.run(time.Second)
		for i := range 200 {
			delivered, captured := r.now, r.now.Add(-age)
			r.run(10 * ms)
			if r.Draw(r.now, int64(r.now)+1, captured, delivered, 0); i > 100 {
				r.deliver(r.now, media.Frame{Captured: captured}, viewer.Source{})
			}
		}
		said := slices.Compact(r.wishes)
		for i, wish := range said {
			said[i] = strings.TrimSpace(wish)
		}
		if !slices.Equal(said, want) {
			t.Errorf("with frames %v old it said %q", age, said)
		}
	}
}
