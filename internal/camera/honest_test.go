package camera

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/server/overview"
)

// inspection is a drone, the agent, a relay and a viewer, on real sockets.
type inspection struct {
	*testing.T
	drone  *drone
	relay  string
	basis  client.Basis
	viewer *client.Viewer
	mu     sync.Mutex
	shown  []encoded
	told   media.SourceDelay // by the agent, last
}

func inspect(t *testing.T, src source.Source, d *drone, output string) *inspection {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", MaxDelay: 3 * time.Second, Log: testkit.Logger(t)}))
	t.Cleanup(relay.Close)
	i := &inspection{T: t, drone: d, relay: string(relay.Addrs().URL)}
	agent := prepare(t, src, client.VP8)
	i.basis = agent.Source.Basis()
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{i.relay}, Camera: "drone", Layers: 1, Basis: i.basis, OnKeyframeRequest: agent.RequestKeyframe,
	}))
	t.Cleanup(publisher.Close)
	agent.patience, agent.Deadline = 2*time.Second, publisher.Deadline
	agent.Explain = func(delay media.SourceDelay) {
		i.locked(func() { i.told = delay })
		publisher.Explain(delay)
	}
	agent.start(func(f client.Frame) { publisher.Write(f) })
	if output != "" { // or the test flies it
		background(t, func(ctx context.Context) { d.fly(ctx, output) })
	}
	i.viewer = testkit.Must(client.Watch(client.WatchConfig{Relays: []string{i.relay}, Camera: "drone", OnFrame: func(f client.Frame) {
		f.Data = bytes.Clone(f.Data)
		i.locked(func() { i.shown = append(i.shown, encoded{f, time.Now()}) })
	}}))
	t.Cleanup(i.viewer.Close)
	return i
}

func (i *inspection) locked(f func()) {
	i.mu.Lock()
	defer i.mu.Unlock()
	f()
}

func (i *inspection) frames() (shown []encoded) {
	i.locked(func() { shown = i.shown })
	return shown
}

func (i *inspection) delay() (told media.SourceDelay) {
	i.locked(func() { told = i.told })
	return told
}

func (i *inspection) awaitPicture() {
	i.Helper()
	before := len(i.frames())
	eventually(i, "the viewer has a picture", func() bool { return len(i.frames()) >= before+45 })
}

// awaitBlame waits until the viewer and the operator are both told what would help.
func (i *inspection) awaitBlame(remedy string) {
	i.Helper()
	eventually(i, "the viewer is told to "+remedy, func() bool { return strings.Contains(i.viewer.Stats().Why, remedy) })
	eventually(i, "the operator is told to "+remedy, func() bool {
		answer := testkit.Must(http.Get(i.relay + "/api/cluster"))
		defer answer.Body.Close()
		var cluster overview.Cluster
		json.NewDecoder(answer.Body).Decode(&cluster)
		return slices.ContainsFunc(cluster.Cameras, func(c overview.Camera) bool { return c.Late && strings.Contains(c.Remedy, remedy) })
	})
}

// judge compares the age that the viewer was given for each frame with the one burnt into it.
func (i *inspection) judge() {
	frames := i.frames()
	if len(frames) == 0 {
		return
	}
	pixels := bandsOf(i.T, frames)
	var actual, given, short []time.Duration
	for n, f := range frames {
		if proved := i.basis == client.Capture; f.Basis != i.basis || proved && !f.Captured.Equal(f.Reached) || !proved && !f.Captured.IsZero() {
			i.Fatalf("a frame is dated from %s, as captured at %v, though its age is known from %s", f.Basis, f.Captured, i.basis)
		}
		filmed := i.drone.filmed(pixels[bands*n:])
		actual, given, short = append(actual, f.at.Sub(filmed)), append(given, f.at.Sub(f.Reached)), append(short, f.Reached.Sub(filmed))
	}
	median := func(d []time.Duration) time.Duration {
		return slices.Sorted(slices.Values(d))[len(d)/2].Round(time.Millisecond)
	}
	i.Logf("%d frames: median age %v, given as %v; oldest %v; the true age less the given was at most %v", len(frames),
		median(actual), median(given), slices.Max(actual).Round(time.Millisecond), slices.Max(short).Round(time.Millisecond))
	if slices.Max(short) > unrevealed {
		i.Error("a frame was older than the viewer was told")
	}
}

// Run with -v, this also measures the ages in docs/reference/feature-measurements.md.
func TestAViewerIsToldThePicturesTrueAge(t *testing.T) {
	const (
		rtmp, rtsp, srt = "-f flv -tcp_nodelay 1 rtmp://FAR/live/drone", "-f rtsp -rtsp_transport tcp rtsp://FAR/main", "-f mpegts srt://FAR"
		bFrames         = "-bf 3 -x264-params b-adapt=0:b-pyramid=normal "
		ms              = time.Millisecond
	)
	// Each case is five ffmpegs and a relay, and a host may have fewer cores free than it shows.
	atOnce := make(chan struct{}, 4)
	// Whoever listens does so at NEAR. FAR leads there, by a link of the given delay.
	for _, tc := range []struct {
		name        string
		source      source.Source
		output      string
		link, radio time.Duration
		camera      *ipCamera
		remedy      string // if the picture is too late to show
	}{
		{name: "RTMP with B-frames", source: source.Source{Name: "rtmp://NEAR/live/drone", Listen: true}, output: bFrames + rtmp},
		{name: "RTMP pushed from afar", source: source.Source{Name: "rtmp://NEAR/live/drone", Listen: true}, output: rtmp, link: 100 * ms},
		{name: "RTMP pulled from afar", source: source.Source{Name: "rtmp://FAR/live/drone"}, output: "-listen 1 -f flv rtmp://NEAR/live/drone", link: 100 * ms},
		{name: "RTSP pushed from afar", source: source.Source{Name: "rtsp://NEAR/main", Listen: true}, output: rtsp, link: 100 * ms},
		{name: "RTSP with B-frames and a password", source: source.Source{Name: "rtsp://admin:secret@FAR/main"}, output: bFrames + rtsp, camera: &ipCamera{password: "secret"}},
		{name: "RTSP whose reports own up to a delay", source: source.Source{Name: "rtsp://FAR/main"}, output: rtsp, radio: 150 * ms, camera: &ipCamera{rtpLag: 150 * ms}},
		{name: "RTSP whose wall clock is believed", source: source.Source{Name: "rtsp://FAR/main", Synchronised: true}, output: rtsp, radio: 150 * ms, camera: &ipCamera{wallLag: 150 * ms}},
		{name: "RTSP whose clocks are nonsense", source: source.Source{Name: "rtsp://FAR/main"}, output: rtsp, camera: &ipCamera{rtpLag: time.Hour, wallLag: 3 * time.Second}},
		{name: "SRT from afar", source: source.Source{Name: "srt://NEAR?latency=20000", Listen: true}, output: srt + "?latency=20000", link: 80 * ms},
		{name: "SRT whose caller asks for latency", source: source.Source{Name: "srt://NEAR", Listen: true}, output: srt + "?latency=500000", remedy: "lower SRT's latency"},
		{name: "SRT whose listener asks for latency", source: source.Source{Name: "srt://FAR?latency=20000"}, output: "-f mpegts srt://NEAR?mode=listener&latency=200000"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			atOnce <- struct{}{}
			t.Cleanup(func() { <-atOnce })
			var link longLink
			link.set(tc.link)
			near, lead := freeAddress(), link.tcp
			if strings.HasPrefix(tc.source.Name, "srt") {
				lead = link.udp
			}
			if tc.camera != nil {
				serveRTSP(t, near, tc.camera)
			}
			addresses := strings.NewReplacer("NEAR", near, "FAR", lead(t, near))
			tc.source.Name = addresses.Replace(tc.source.Name)
			i := inspect(t, tc.source, &drone{time.Now(), tc.radio}, addresses.Replace(tc.output))
			defer i.judge()
			if tc.remedy == "" {
				i.awaitPicture()
			} else {
				i.awaitBlame(tc.remedy)
			}
		})
	}
}

func TestASourceThatFallsBehindIsLateUntilItIsBack(t *testing.T) {
	const behind = 500 * time.Millisecond
	t.Run("a new connection over a long link is as late as the old", func(t *testing.T) {
		t.Parallel()
		var link longLink
		agent := freeAddress()
		i := inspect(t, source.Source{Name: "rtmp://" + agent + "/live/drone", Listen: true}, newDrone(), "-f flv rtmp://"+link.tcp(t, agent)+"/live/drone")
		defer i.judge()
		i.awaitPicture()
		link.set(behind)
		eventually(t, "the agent sees a backlog", func() bool { return i.delay().Backlog >= media.Deadline })
		link.cut() // the agent will not, since RTMP's next connection could hide a backlog
		i.awaitBlame("run steadycast camera nearer")
		link.set(0)
		i.awaitPicture()
	})
	t.Run("a backlog behind a server outlives the connection to it", func(t *testing.T) {
		t.Parallel()
		var link longLink
		gateway, camera := freeAddress(), &ipCamera{}
		serveRTSP(t, gateway, camera)
		i := inspect(t, source.Source{Name: "rtsp://" + gateway + "/main"}, newDrone(), "-f rtsp -rtsp_transport tcp rtsp://"+link.tcp(t, gateway)+"/main")
		defer i.judge()
		i.awaitPicture()
		link.set(behind)
		plays := camera.plays.Load()
		eventually(t, "the agent has twice connected again", func() bool { return camera.plays.Load() >= plays+2 })
		i.awaitBlame("lower the source's bitrate")
		link.set(0)
		i.awaitPicture()
	})
}
