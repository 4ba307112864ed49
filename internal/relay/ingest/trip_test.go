package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestASlowEncodersLateEchoesAreNotItsRoundTrip(t *testing.T) {
	const late = 6 * second
	for apart, want := range map[time.Duration]time.Duration{second: leastTrip, 500 * ms: leastTrip, frameTime: late} {
		way, st := trip{handshake: ms}, &stream{stranger: new(stranger)}
		for n := range time.Duration(30) {
			now := start.Add(n * apart)
			st.stranger.timebase.sawFrame(now, media.Timestamp(0).Add(n*apart), 0)
			way.ask(now.Add(-late), st, uint16(n))
			way.hear(now, st, uint16(n), 0)
		}
		if got := way.most(); got != want {
			t.Errorf("with frames %v apart, the round trip is %v", apart, got)
		}
	}
}
