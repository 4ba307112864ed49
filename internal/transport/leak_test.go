package transport

import (
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pion/webrtc/v4"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// running reports whether any goroutine is in a function whose name has that in it.
func running(name string) bool { return count(name) > 0 }

// count returns how many calls of such functions are under way.
func count(name string) int {
	var stacks strings.Builder
	pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	return strings.Count(stacks.String(), name)
}

// A soak's clients are not browsers, so it never sees an SCTP association end.
func TestABrowserThatVanishesLeavesNoGoroutine(t *testing.T) {
	const applicationData = 23 // the type of a DTLS record that carries SCTP
	for when, opens := range map[string]bool{"before its channel opens": false, "with messages unacknowledged": true} {
		t.Run(when, func(t *testing.T) {
			var gone atomic.Bool
			socket := newNAT(t, func(_ bool, data []byte) bool { return !gone.Load() && (opens || data[0] != applicationData) })
			relay := startRelay(t)
			pc := peerConnection(t, func(s *webrtc.SettingEngine) { s.SetICEUDPMux(webrtc.NewICEUDPMux(silent.NewLogger(""), socket)) })
			testkit.Must(pc.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
			channel := testkit.Must(pc.CreateDataChannel("control", &webrtc.DataChannelInit{Negotiated: new(true), ID: new(uint16(0))}))
			channel.OnOpen(func() { channel.Send(control.Ping{Sent: 1}.Append(nil)) })
			id := offerTo(t, relay, pc, session.Request{Role: session.Watch, Steered: true}).id
			if opens {
				await(t, relay.received)
			}
			relay.do(func(units.Instant) {
				if relay.peers[id].channel == nil {
					t.Error("the relay has not started SCTP")
				}
			})

			gone.Store(true)
			relay.send(id, control.Pong{Echo: 1}.Append(nil))
			relay.do(func(units.Instant) { relay.Close(id) })
			eventually(t, "the session's own goroutine ends", func() bool { return !running(".attend") })
			pc.Close()
			eventually(t, "Pion's goroutines end", func() bool { return !running("pion/sctp") && !running("pion/dtls") })
		})
	}
}
