package camera

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/recording"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/browser"
)

// running is a Camera that keeps its frames.
type running struct {
	*Camera
	t      *testing.T
	mu     sync.Mutex
	frames [media.MaxLayers][]encoded
}

type encoded struct {
	client.Frame
	at time.Time
}

func prepare(t *testing.T, src source.Source, codec client.Codec) *running {
	return &running{t: t, Camera: testkit.Must(New(Config{Source: src, Codec: codec, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}))}
}

func (r *running) start(write func(client.Frame)) {
	background(r.t, func(ctx context.Context) {
		r.Run(ctx, func(f client.Frame) {
			r.mu.Lock()
			f.Codec, f.Timestamp, f.Reached = r.Codec, uint32(f.Captured.UnixMilli()*90), f.Captured
			r.frames[f.Layer] = append(r.frames[f.Layer], encoded{f, time.Now()})
			r.mu.Unlock()
			write(f)
		})
	})
}

func (r *running) got() [media.MaxLayers][]encoded {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.frames
}

// await waits for n more frames on every layer that is wanted, and returns them.
func (r *running) await(n int) (next [media.MaxLayers][]encoded) {
	r.t.Helper()
	before := r.got()
	for tick, limit := time.Tick(10*time.Millisecond), time.After(patience); ; {
		select {
		case <-tick:
		case <-limit:
			r.t.Fatalf("%d more frames never came", n)
		}
		enough := true
		for layer, frames := range r.got() {
			next[layer] = frames[len(before[layer]):]
			enough = enough && (len(next[layer]) >= n || !r.wants(layer))
		}
		if enough {
			return next
		}
	}
}

func keyframes(frames []encoded) int {
	return len(slices.DeleteFunc(slices.Clone(frames), func(f encoded) bool { return !f.Keyframe }))
}

// bandsOf returns each frame as one grey pixel for each band, and fails on any complaint.
func bandsOf(t *testing.T, frames []encoded) []byte {
	var file, complaints bytes.Buffer
	writer := recording.NewWriter(&file)
	for _, f := range frames {
		writer.Write(f.Frame)
	}
	writer.Flush()
	decoder := exec.Command("ffmpeg", strings.Fields(
		"-loglevel error -i - -fps_mode passthrough -enc_time_base 1:1000 -vf scale=4:1:flags=area,format=yuv444p,extractplanes=y -f rawvideo -")...)
	decoder.Stdin, decoder.Stderr = &file, &complaints
	pixels, _ := decoder.Output()
	if complaints.Len() > 0 || len(pixels) != bands*len(frames) {
		t.Fatalf("%d of %d frames decoded: %s", len(pixels)/bands, len(frames), &complaints)
	}
	return pixels
}

const small = "size=322x182:rate=60"

// film returns a file with a test pattern, of one second unless format says otherwise.
func film(t *testing.T, format string) string {
	file := filepath.Join(t.TempDir(), "flight.mp4")
	testkit.Must(exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=duration=1:"+format, file).Output())
	return file
}

func TestEachLayerHasAKeyframeOnDemand(t *testing.T) {
	for codec := range media.Codec(media.Codecs) {
		t.Run(codec.String(), func(t *testing.T) {
			t.Parallel()
			r := prepare(t, source.Source{Name: film(t, small)}, codec)
			r.start(func(client.Frame) {})
			r.await(5)
			for asked := range media.MaxLayers {
				r.RequestKeyframe(asked)
				r.await(2*encode.InFlight + 2)
				for layer, frames := range r.got() {
					if got, want := keyframes(frames), map[bool]int{true: 2, false: 1}[layer <= asked]; got != want {
						t.Errorf("having asked up to layer %d: %d keyframes on layer %d, want %d", asked, got, layer, want)
					}
				}
			}
			r.await(45) // past the file's end
			for _, frames := range r.got() {
				bandsOf(t, frames)
			}
		})
	}
}

// A decoder holds frames back, and lets them all go at the end of a file. If
// that rush set the standard, every other picture would seem late.
func TestALoopedFileStaysLive(t *testing.T) {
	const pictures = 60
	d := testkit.Must(open(t.Context(), source.Source{Name: film(t, "size=320x180:rate=10:duration=2")}))
	defer d.End(nil)
	var meter age.Meter
	late := 0
	for range pictures {
		p := testkit.Must(d.Next())
		if captured, ok := meter.Date(p.Arrived, p.Stamp, media.SourceDelay{}); !ok || time.Since(captured) > media.Deadline {
			late++
		}
	}
	if late > pictures/3 {
		t.Errorf("%d of %d pictures seemed too late to send", late, pictures)
	}
}

func TestPicturesKeepTheirShape(t *testing.T) {
	for _, tc := range []struct{ rule, source, want string }{
		{"a large one is cut down to 720p", "size=1920x1080", "1280x720"},
		{"as is an upright one", "size=1080x1920", "720x1280"},
		{"a small one is left alone", "size=640x480", "640x480"},
		{"an analogue camera's wide pixels are made square", "size=720x576:sar=16/15", "768x576"},
	} {
		d := testkit.Must(open(t.Context(), source.Source{Name: film(t, tc.source+":rate=2")}))
		d.End(nil)
		if got := fmt.Sprintf("%dx%d", d.Width, d.Height); got != tc.want {
			t.Errorf("%s: got %s, want %s", tc.rule, got, tc.want)
		}
	}
}

func TestItOutlivesItsChildren(t *testing.T) {
	r := prepare(t, source.Source{Name: film(t, small)}, client.H264)
	r.start(func(client.Frame) {})
	for _, fault := range []struct {
		child  string // one of its arguments
		signal syscall.Signal
	}{{"libx264", syscall.SIGKILL}, {"autoscale", syscall.SIGKILL}, {"autoscale", syscall.SIGSTOP}, {"libx264", syscall.SIGSTOP}} {
		r.await(5)
		for pid := range strings.FieldsSeq(string(testkit.Must(exec.Command("pgrep", "-P", strconv.Itoa(os.Getpid()), "-f", fault.child).Output()))) {
			syscall.Kill(testkit.Must(strconv.Atoi(pid)), fault.signal)
		}
		r.await(10)
	}
	for _, frames := range r.got() {
		bandsOf(t, frames)
		if !slices.IsSortedFunc(frames, func(a, b encoded) int { return a.Captured.Compare(b.Captured) }) {
			t.Error("capture times went backward")
		}
	}
}

func TestCallersThatSayNothingDoNotKeepTheDroneOut(t *testing.T) {
	for _, tc := range []struct{ name, scheme, push, words string }{
		{"RTMP", "rtmp", "-f flv", ""},
		{"RTSP", "rtsp", "-f rtsp -rtsp_transport tcp", ""},
		{"RTSP with video over UDP", "rtsp", "-f rtsp -rtsp_transport udp", ""},
		{"nor does one that stops in mid-sentence", "rtsp", "-f rtsp -rtsp_transport tcp", "OPTIONS rtsp"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			free.Close()
			url := fmt.Sprintf("%s://%s/live/drone", tc.scheme, free.Addr())
			r := prepare(t, source.Source{Name: url, Listen: true}, client.VP8)
			r.start(func(client.Frame) {})
			call := func(words string) bool {
				silent, err := net.Dial("tcp", free.Addr().String())
				if err == nil {
					t.Cleanup(func() { silent.Close() })
					silent.Write([]byte(words))
				}
				return err == nil
			}
			testkit.Poll{Every: 10 * time.Millisecond, Patience: patience}.Until(t, "it listens", func() bool { return call(tc.words) })
			for range 2 * tap.MaxSilent {
				call("")
			}
			background(t, func(ctx context.Context) { newDrone().fly(ctx, tc.push+" "+url) })
			r.await(10)
		})
	}
}

// Run with -v, this also measures the delays in docs/guides/cameras.md.
func TestRealSourcesReachChromium(t *testing.T) {
	for _, tc := range []struct {
		name, source, push string
		listen             bool
		codec              client.Codec
	}{
		{"RTSP", "rtsp://%s/main", "-f rtsp -rtsp_transport tcp rtsp://%s/main", false, client.VP8},
		{"RTMP", "rtmp://%s/live/drone", "-f flv -tcp_nodelay 1 rtmp://%s/live/drone", true, client.H264},
		{"SRT", "srt://%s", "-f mpegts srt://%s", true, client.VP8},
	} {
		t.Run(tc.name, func(t *testing.T) {
			free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			free.Close()
			if !tc.listen {
				serveRTSP(t, free.Addr().String(), &ipCamera{})
			}
			relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", Log: testkit.Logger(t)})) // Chromium wants more than loopback
			t.Cleanup(relay.Close)
			url := string(relay.Addrs().URL)
			r := prepare(t, source.Source{Name: fmt.Sprintf(tc.source, free.Addr()), Listen: tc.listen}, tc.codec)
			publisher := testkit.Must(client.Publish(client.PublishConfig{
				Relays: []string{url}, Camera: "drone", Codec: tc.codec, Layers: media.MaxLayers, OnKeyframeRequest: r.RequestKeyframe,
			}))
			t.Cleanup(publisher.Close)
			r.start(func(f client.Frame) { publisher.Write(f) })
			d := newDrone()
			background(t, func(ctx context.Context) { d.fly(ctx, fmt.Sprintf(tc.push, free.Addr())) })

			last := len(r.await(90)[media.MaxLayers-1])
			frames := r.got()[media.MaxLayers-1]
			pixels := bandsOf(t, frames)
			var actual, claimed []time.Duration
			for i := max(0, last-90); i < len(frames); i++ {
				actual = append(actual, frames[i].at.Sub(d.filmed(pixels[bands*i:])))
				claimed = append(claimed, frames[i].at.Sub(frames[i].Captured))
			}
			slices.Sort(actual)
			slices.Sort(claimed)
			t.Logf("from the lens until encoded: least %v, median %v; counted as %v and %v", actual[0], actual[len(actual)/2], claimed[0], claimed[len(claimed)/2])

			page := testkit.Must(browser.Open(t.Context(), url+"/"))
			defer page.Close()
			if !testkit.Must(browser.Eval[bool](page, fmt.Sprintf(playsScript, patience.Milliseconds()))) {
				t.Error("Chromium showed no video")
			}
		})
	}
}

const playsScript = `(async () => {
	await import('/static/player.js');
	document.body.innerHTML = '<steadycast-player camera="drone"></steadycast-player>';
	let frames = 0;
	document.body.firstChild.addEventListener('frame', () => frames++);
	for (const limit = Date.now() + %d; Date.now() < limit; await new Promise((r) => setTimeout(r, 100))) {
		if (frames >= 30) return true;
	}
	return false;
})()`
