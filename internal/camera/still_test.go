package camera

import (
	"bytes"
	"context"
	"errors"
	"image"
	"image/jpeg"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/recording"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/testcard"
)

// numbered starts a camera on a source of 1408x264 whose frames carry their numbers, with only its base layer wanted.
func numbered(t *testing.T, to, options string) (*running, *History) {
	return numberedAt(t, "size=1408x264:rate=15000/1001", 1, to, options)
}

// numberedAt starts one of that shape with so many layers wanted. It is pushed to a URL, or else is a file with that ending.
func numberedAt(t *testing.T, shape string, layers int, to, options string) (*running, *History) {
	args := strings.Fields("-v error -f lavfi -i testsrc2=" + shape + "," + testcard.Numbering() + " -pix_fmt yuv420p " + options)
	src := source.Source{Name: filepath.Join(t.TempDir(), "flight"+to)}
	if strings.Contains(to, "://") {
		free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		free.Close()
		to = strings.Replace(to, "HOST", free.Addr().String(), 1)
		if src = (source.Source{Name: to, Listen: true, Recorded: true}); strings.HasPrefix(to, "tcp") {
			src = source.Source{Name: to + "?listen", Recorded: true}
		}
		background(t, func(ctx context.Context) {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				exec.CommandContext(ctx, "ffmpeg", append(append([]string{"-re"}, args...), to)...).Run()
			}
		})
	} else {
		testkit.Must(exec.Command("ffmpeg", append(args, "-frames:v", "11", src.Name)...).Output())
	}
	r := prepare(t, src, client.VP8)
	history := NewHistory(r.Config)
	r.Observers = []source.Observer{history}
	r.Wanted = func(layer int) bool { return layer < layers }
	r.start(history.Frame)
	return r, history
}

// numbersOf decodes the base layer, as a viewer would.
func numbersOf(frames []encoded) (numbers []int) {
	var file bytes.Buffer
	writer := recording.NewWriter(&file)
	for _, f := range frames {
		writer.Write(f.Frame)
	}
	writer.Flush()
	decoder := exec.Command("ffmpeg", strings.Fields("-i - -fps_mode passthrough -enc_time_base 1:1000 -s 96x54 -pix_fmt gray -f rawvideo -")...)
	decoder.Stdin = &file
	for pixels := testkit.Must(decoder.Output()); len(pixels) > 0; pixels = pixels[96*54:] {
		numbers = append(numbers, testcard.Number(&image.Gray{Pix: pixels, Stride: 96, Rect: image.Rect(0, 0, 96, 54)}))
	}
	return numbers
}

const (
	pushedRTMP = "rtmp://HOST/live/key"
	quickH264  = "-c:v libx264 -preset ultrafast -tune zerolatency -g 6 "
)

func TestAStillIsTheSourcesOwnFrame(t *testing.T) {
	for name, src := range map[string][2]string{
		"RTMP":            {pushedRTMP, quickH264 + "-f flv"},
		"B-frames":        {pushedRTMP, quickH264 + "-bf 1 -x264-params b-adapt=0:open-gop=1 -f flv"},
		"gradual refresh": {pushedRTMP, quickH264 + "-intra-refresh 1 -f flv"},
		"interlaced":      {pushedRTMP, quickH264 + "-flags +ildct -f flv"},
		"H.265":           {"tcp://HOST", "-c:v libx265 -preset ultrafast -tune zerolatency -g 6 -f mpegts"},
		"MP4":             {".mp4", "-c:v libx264 -preset superfast -g 6"},
		"Matroska":        {".mkv", "-c:v libx264 -preset superfast -g 6"},
	} {
		t.Run(name, func(t *testing.T) {
			r, history := numbered(t, src[0], src[1])
			wantOwnStills(t, r, history)
		})
	}
	t.Run("while its pictures are halved", func(t *testing.T) {
		r, history := numberedAt(t, "size=1408x792:rate=10000/1001", 1, pushedRTMP, quickH264+"-colorspace bt709 -f flv")
		wantOwnStills(t, r, history)
	})
	t.Run("while all layers are encoded", func(t *testing.T) {
		r, history := numberedAt(t, "size=1408x792:rate=10000/1001", media.MaxLayers, pushedRTMP, quickH264+"-f flv")
		wantOwnStills(t, r, history)
		for layer, frames := range r.got() {
			if len(frames) == 0 {
				t.Errorf("layer %d was not encoded", layer)
			}
		}
	})
}

func wantOwnStills(t *testing.T, r *running, history *History) {
	r.await(12)
	frames, asked := r.got()[0], time.Now()
	numbers := numbersOf(frames)
	for i := 8; i < 12; i++ {
		got, err := history.Still(t.Context(), client.StillRequest{Captured: frames[i].Captured})
		if err != nil {
			t.Fatal(err)
		}
		if got.FilmedBy.IsZero() || got.FilmedBy.After(asked) {
			t.Errorf("frame %d had been encoded by %v, and is said to be filmed by %v", numbers[i], asked, got.FilmedBy)
		}
		picture := testkit.Must(jpeg.Decode(bytes.NewReader(got.JPEG)))
		if testcard.Number(picture) != numbers[i] || numbers[i] == numbers[i-1] || picture.Bounds().Dx() != 1408 || got.OfLayer {
			t.Errorf("the still of frame %d shows %d, at %v", numbers[i], testcard.Number(picture), picture.Bounds().Size())
		}
	}
}

func TestAStillThatDoesNotProveToBeTheFrameIsNotGiven(t *testing.T) {
	r, history := numbered(t, pushedRTMP, quickH264+"-f flv")
	r.await(12)
	frames := r.got()[0]
	request, number := client.StillRequest{Captured: frames[8].Captured}, numbersOf(frames)[8]
	whole := testkit.Must(history.Still(t.Context(), request)).JPEG
	request.Size = len(whole) * 3 / 4
	if fitted := testkit.Must(history.Still(t.Context(), request)).JPEG; len(fitted) > request.Size || len(fitted) < request.Size*2/3 {
		t.Errorf("for room of %d bytes, it has %d", request.Size, len(fitted))
	}

	picture, _ := history.find(request.Captured)
	history.mu.Lock()
	unit := &history.units.frames[picture.unit-history.units.frames[0].serial]
	unit.data = unit.data[:len(unit.data)/2] // which ffmpeg conceals
	history.mu.Unlock()
	got := testkit.Must(history.Still(t.Context(), request))
	if shown := testcard.Number(testkit.Must(jpeg.Decode(bytes.NewReader(got.JPEG)))); !got.OfLayer || shown != number {
		t.Errorf("of damaged frame %d, the still shows %d, and is of a layer: %v", number, shown, got.OfLayer)
	}
	history.mu.Lock()
	clear(history.layers[:])
	history.mu.Unlock()
	if _, err := history.Still(t.Context(), request); err == nil {
		t.Error("a still was made with no whole copy of its frame")
	}
	if _, err := history.Still(t.Context(), client.StillRequest{Captured: request.Captured.Add(time.Millisecond)}); !errors.Is(err, client.ErrFrameGone) {
		t.Errorf("for a time between two frames: %v", err)
	}
}

func TestHistoryKeepsAMinuteWithinItsMemory(t *testing.T) {
	for _, tc := range []struct {
		rule                string
		size, keyEvery, ago int
		kept                bool
	}{
		{"a frame that is a minute old has its keyframe", 100, 300, 1800, true},
		{"the group before is let go", 100, 300, 2101, false},
		{"memory ends it sooner", 1000, 30, 1100, false},
		{"but leaves the newest", 1000, 30, 900, true},
		{"a stream with one keyframe does not grow for ever", 1000, 1 << 30, 0, false},
	} {
		const count, most = 10_000, 1_000_000
		var r reel
		for n := range count {
			r.add(coded{key: n%tc.keyEvery == 0, at: time.Unix(0, int64(n)*1e9/30), data: make([]byte, tc.size)}, time.Minute, most)
		}
		if kept := r.upTo(func(c coded) bool { return c.serial == int64(count-tc.ago) }, 1) != nil; kept != tc.kept || len(r.frames)*tc.size > most {
			t.Errorf("%s: kept is %v, among %d frames", tc.rule, kept, len(r.frames))
		}
	}
}

func TestAStillOfAWebSourceIsItsOwnFrame(t *testing.T) { wantOwnStillsByHTTP(t, "mpegts") }

func TestAStillOfASourceThatFFmpegReadsIsItsOwnFrame(t *testing.T) {
	if !testkit.KnownBug(t, `the still of frame \d+ shows \d+, at`) {
		wantOwnStillsByHTTP(t, "nut")
	}
}

func wantOwnStillsByHTTP(t *testing.T, format string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		camera := exec.CommandContext(r.Context(), "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=size=1408x264:rate=15,"+testcard.Numbering()+" -pix_fmt yuv420p "+quickH264+"-f "+format+" -")...)
		camera.Stdout = w
		camera.Run()
	}))
	t.Cleanup(server.Close)
	r := prepare(t, source.Source{Name: server.URL, Recorded: true}, client.VP8)
	history := NewHistory(r.Config)
	r.Observers, r.Wanted = []source.Observer{history}, func(layer int) bool { return layer == 0 }
	r.start(history.Frame)
	wantOwnStills(t, r, history)
}
