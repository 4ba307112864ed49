package ingest

import (
	"net"
	"net/url"
	"slices"
	"testing"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// A connection that looks at no packet, as one whose goroutine gets no core, stands for a backlog that is read faster than it is looked at.
func TestAnSRTBacklogWaitsInTheKernelWhileTheLibraryIsBehind(t *testing.T) {
	const beyondItsQueue = 100 // which the least socket holds
	for role, connect := range map[string]func(*testing.T) (*srtEvents, srt.Conn){
		"the agent listens": func(t *testing.T) (*srtEvents, srt.Conn) {
			config := Config{URL: url.URL{Scheme: "srt", Host: freeAddress()}, Listen: true, Port: NewPort(t.Context())}
			testkit.Must(config.Port.listen(config, usualSRT()))
			return config.Port.events, callSRT(t, config.URL.Host, "")
		},
		"a gateway listens": func(t *testing.T) (*srtEvents, srt.Conn) {
			port := testkit.Must(ListenShared("127.0.0.1:0"))
			t.Cleanup(func() { port.Close() })
			listener := testkit.Must(ShareSRT("127.0.0.1:0", port.(*net.UDPConn), "secret", nil))
			go listener.Serve(t.Context(), func(c *Call) { testkit.Must(c.Answer(t.Context(), nil)) })
			return listener.events, callSRT(t, port.LocalAddr().String(), "")
		},
		"the agent calls": func(t *testing.T) (*srtEvents, srt.Conn) {
			camera, answered := testkit.Must(srt.Listen("srt", "127.0.0.1:0", usualSRT())), make(chan srt.Conn, 1)
			t.Cleanup(camera.Close)
			go func() { answered <- testkit.Must(testkit.Must(camera.Accept2()).Accept()) }()
			conn, events, err := dialSRT(t.Context(), camera.Addr().String(), usualSRT())
			testkit.Must(0, err)
			t.Cleanup(func() { conn.Close() })
			testkit.Must(events.adopt(conn))
			return events, <-answered
		},
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			events, drone := connect(t)
			eventually(t, "it is read", func() bool { return events.call(drone.PeerSocketId()) != nil })
			call := events.call(drone.PeerSocketId())
			packets := cap(call.inside.arrivals) + beyondItsQueue
			call.inside.mu.Lock()
			for some := range slices.Chunk(make([]struct{}, packets), 50) {
				var stats srt.Statistics
				drone.Stats(&stats)
				want := stats.Accumulated.PktSentUnique + uint64(len(some))
				for range some {
					drone.Write([]byte{0})
				}
				eventually(t, "they are sent", func() bool { drone.Stats(&stats); return stats.Accumulated.PktSentUnique == want })
			}
			call.inside.mu.Unlock()
			var stats srt.Statistics
			eventually(t, "all have been looked at", func() bool {
				call.conn.Stats(&stats)
				return call.heard.Load() >= int64(packets) || stats.Accumulated.PktRecvQueueFull > 0
			})
			if stats.Accumulated.PktRecvQueueFull > 0 {
				t.Errorf("the library dropped %d", stats.Accumulated.PktRecvQueueFull)
			}
		})
	}
}
