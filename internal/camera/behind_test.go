package camera

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/ntp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// gateway is an RTSP server with the habits of real ones, for one client at a time.
type gateway struct {
	ipCamera
	origin    uint32 // if not zero, the first timestamp
	anew      bool   // each client's timestamps start at random, as RFC 3550 §5.1 asks
	cache     bool   // a new client is first sent the pictures since the last keyframe
	glitch    bool   // one picture in each second is stamped 100 ms early
	wallClock bool   // a report follows each picture, with the wall clock of its capture
	dates     bool   // its answers give the time

	mu       sync.Mutex
	playedAt time.Time
	shift    uint32
	slow     time.Duration // its wall clock
	silent   time.Time     // it passes nothing on until then
}

func (g *gateway) serve(t *testing.T, address string) {
	g.server = gortsplib.Server{Handler: g, RTSPAddress: address, WriteQueueSize: 4096, DisableRTCPSenderReports: true}
	if err := g.server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(g.server.Close)
}

func (g *gateway) OnPlay(ctx *gortsplib.ServerHandlerOnPlayCtx) (*base.Response, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.playedAt = time.Now(); g.anew {
		g.shift = rand.Uint32()
	}
	return g.ipCamera.OnPlay(ctx)
}

func (g *gateway) OnResponse(_ *gortsplib.ServerConn, answer *base.Response) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.dates {
		answer.Header["Date"] = base.HeaderValue{time.Now().Add(-g.slow).UTC().Format(http.TimeFormat)}
	}
}

func (g *gateway) OnRecord(ctx *gortsplib.ServerHandlerOnRecordCtx) (*base.Response, error) {
	stream := g.stream.Load()
	var began time.Time
	var first, last media.Timestamp
	var cached []*rtp.Packet
	var pictures int
	ctx.Session.OnPacketRTPAny(func(m *description.Media, _ format.Format, p *rtp.Packet) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if time.Now().Before(g.silent) {
			return
		}
		stamp := media.Timestamp(p.Timestamp)
		if began.IsZero() {
			if began, first = time.Now(), stamp; g.origin != 0 {
				g.shift = g.origin - p.Timestamp
			}
		}
		if since := time.Now().Add(-stamp.Sub(first)); since.Before(began) { // the first was held up, and no report may date a picture after it came
			began = since
		}
		if stamp != last {
			last, pictures = stamp, pictures+1
		}
		taken := began.Add(stamp.Sub(first) - g.slow)
		if g.glitch && pictures%30 == 15 {
			stamp = stamp.Add(-100 * time.Millisecond)
		}
		p = p.Clone()
		if p.Timestamp = uint32(stamp) + g.shift; codec.StartsKeyframe(media.H264, p.Payload) || p.Payload[0]&0x1f == 28 && p.Payload[1] == 0x85 {
			if len(cached) > 0 && cached[0].Timestamp != p.Timestamp {
				cached = nil
			}
		}
		cached = append(cached, p)
		due := cached[len(cached)-1:]
		if g.cache && !g.playedAt.IsZero() {
			if time.Since(g.playedAt) < 20*time.Millisecond { // the client is not yet attached
				return
			}
			due, g.playedAt = cached, time.Time{}
		}
		for _, p := range due {
			stream.WritePacketRTP(m, p.Clone())
		}
		if g.wallClock && p.Marker {
			stream.WritePacketRTCP(m, &rtcp.SenderReport{SSRC: p.SSRC, NTPTime: ntp.Encode(taken), RTPTime: p.Timestamp})
		}
	})
	return ok(), nil
}

// In each of these the drone's link to a server grows 2 s longer, and stays so. The agent sees that,
// and must go on seeing it on a new connection, since the server's timestamps or reports go on showing it.
func TestASourceIsLateForAsLongAsItIsBehind(t *testing.T) {
	const behind, second = 2 * time.Second, time.Second
	for _, tc := range []struct {
		name    string
		server  *gateway
		options string
	}{
		{"its timestamps wrapped during the connection", &gateway{origin: 1<<32 - 3*90_000}, ""},
		{"a new client gets the last keyframe from a cache", &gateway{origin: 1000, cache: true}, "-g 120"},
		{"a new client gets new timestamps, and reports by the same wall clock", &gateway{anew: true, wallClock: true}, ""},
		{"a timestamp is now and then out of order", &gateway{origin: 1000, glitch: true}, ""},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			var up, down longLink
			address := freeAddress()
			tc.server.serve(t, address)
			i := inspect(t, source.Source{Name: "rtsp://" + down.tcp(t, address) + "/main"}, newDrone(),
				tc.options+" -f rtsp -rtsp_transport tcp rtsp://"+up.tcp(t, address)+"/main")
			defer i.judge()
			i.awaitPicture()
			up.set(behind)
			eventually(t, "the agent sees a backlog", func() bool { return i.delay().Backlog >= behind/2 })
			plays := tc.server.plays.Load()
			if !tc.server.wallClock { // or the agent hangs up by itself
				down.cut()
			}
			eventually(t, "the agent has connected again", func() bool { return tc.server.plays.Load() > plays })
			time.Sleep(4 * second) // a keyframe, and time to keep pace
		})
	}
}

func TestACameraWhoseClockIsSetBackComesBack(t *testing.T) {
	t.Parallel()
	address, server := freeAddress(), &gateway{anew: true, wallClock: true, dates: true}
	server.serve(t, address)
	i := inspect(t, source.Source{Name: "rtsp://" + address + "/main"}, newDrone(), "-f rtsp -rtsp_transport tcp rtsp://"+address+"/main")
	defer i.judge()
	i.awaitPicture()
	plays := server.plays.Load()
	silentUntil := func(end time.Time) {
		server.mu.Lock()
		defer server.mu.Unlock()
		server.slow, server.silent = 3*time.Second, end
	}
	back := time.Now().Add(source.SourcePatience + time.Second)
	silentUntil(back.Add(2 * source.SourcePatience)) // an agent that is held up rightly keeps a connection whose video is back
	eventually(t, "the agent has connected again", func() bool { return server.plays.Load() > plays })
	silentUntil(back)
	i.awaitPicture()
}
