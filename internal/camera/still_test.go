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
	"github.com/steadycast/steadycast/internal/camera/history"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/recording"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/testcard"
)

// numbered starts a camera on a source of 1408x264 whose frames carry their numbers, with only its base layer wanted.
func numbered(t *testing.T, to, options string, also ...*starved) (*running, *history.History) {
	return numberedAt(t, "size=1408x264:rate=15000/1001", 1, to, options, also...)
}

// numberedAt starts one of that shape with so many layers wanted. It is pushed to a URL, or else is a file with that ending.
func numberedAt(t *testing.T, shape string, layers int, to, options string, also ...*starved) (*running, *history.History) {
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
	past := r.Config.History()
	r.Observers = []source.Observer{past}
	r.Wanted = func(layer int) bool { return layer < layers }
	for _, other := range also {
		other.History = r.Config.History()
		r.Observers = append(r.Observers, other)
	}
	r.start(func(f client.Frame) {
		past.Frame(f)
		for _, other := range also {
			if other.keepsLayers {
				other.Frame(f)
			}
		}
	})
	return r, past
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
		"RTMP":             {pushedRTMP, quickH264 + "-f flv"},
		"B-frames":         {pushedRTMP, quickH264 + "-bf 1 -x264-params b-adapt=0:open-gop=1 -f flv"},
		"gradual refresh":  {pushedRTMP, quickH264 + "-intra-refresh 1 -f flv"},
		"interlaced":       {pushedRTMP, quickH264 + "-flags +ildct -f flv"},
		"H.265":            {"tcp://HOST", "-c:v libx265 -preset ultrafast -tune zerolatency -g 6 -f mpegts"},
		"MP4":              {".mp4", "-c:v libx264 -preset superfast -g 6"},
		"a rewritten file": {".mp4", "-c:v libx264 -preset superfast -g 6 -bsf:v h264_metadata=display_orientation=insert:rotate=0"},
		"Matroska":         {".mkv", "-c:v libx264 -preset superfast -g 6"},
	} {
		t.Run(name, func(t *testing.T) {
			r, past := numbered(t, src[0], src[1])
			wantOwnStills(t, r, past)
		})
	}
	t.Run("while its pictures are halved", func(t *testing.T) {
		r, past := numberedAt(t, "size=1408x792:rate=10000/1001", 1, pushedRTMP, quickH264+"-colorspace bt709 -f flv")
		wantOwnStills(t, r, past)
	})
	t.Run("while all layers are encoded", func(t *testing.T) {
		r, past := numberedAt(t, "size=1408x792:rate=10000/1001", media.MaxLayers, pushedRTMP, quickH264+"-f flv")
		wantOwnStills(t, r, past)
		for layer, frames := range r.got() {
			if len(frames) == 0 {
				t.Errorf("layer %d was not encoded", layer)
			}
		}
	})
}

func wantOwnStills(t *testing.T, r *running, past *history.History) {
	r.await(12)
	frames, asked := r.got()[0], time.Now()
	numbers := numbersOf(frames)
	for i := 8; i < 12; i++ {
		got, err := past.Still(t.Context(), client.StillRequest{Captured: frames[i].Captured})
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

// starved is a History that is given only half of each unit, which ffmpeg conceals.
type starved struct {
	*history.History
	keepsLayers bool
}

func (s *starved) Unit(id source.ID, u ingest.Unit) {
	u.Data = u.Data[:len(u.Data)/2]
	s.History.Unit(id, u)
}

func TestAStillThatDoesNotProveToBeTheFrameIsNotGiven(t *testing.T) {
	withLayers, without := &starved{keepsLayers: true}, new(starved)
	r, past := numbered(t, pushedRTMP, quickH264+"-f flv", withLayers, without)
	r.await(12)
	frames := r.got()[0]
	request, number := client.StillRequest{Captured: frames[8].Captured}, numbersOf(frames)[8]
	whole := testkit.Must(past.Still(t.Context(), request)).JPEG
	request.Size = len(whole) * 3 / 4
	if fitted := testkit.Must(past.Still(t.Context(), request)).JPEG; len(fitted) > request.Size || len(fitted) < request.Size*2/3 {
		t.Errorf("for room of %d bytes, it has %d", request.Size, len(fitted))
	}

	got := testkit.Must(withLayers.Still(t.Context(), request))
	if shown := testcard.Number(testkit.Must(jpeg.Decode(bytes.NewReader(got.JPEG)))); !got.OfLayer || shown != number {
		t.Errorf("of damaged frame %d, the still shows %d, and is of a layer: %v", number, shown, got.OfLayer)
	}
	if _, err := without.Still(t.Context(), request); err == nil {
		t.Error("a still was made with no whole copy of its frame")
	}
	if _, err := past.Still(t.Context(), client.StillRequest{Captured: request.Captured.Add(time.Millisecond)}); !errors.Is(err, client.ErrFrameGone) {
		t.Errorf("for a time between two frames: %v", err)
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
	past := r.Config.History()
	r.Observers, r.Wanted = []source.Observer{past}, func(layer int) bool { return layer == 0 }
	r.start(past.Frame)
	wantOwnStills(t, r, past)
}
