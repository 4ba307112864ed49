package encode

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func ladderOf(text string) (l Ladder) {
	testkit.Must(0, l.UnmarshalText([]byte(text)))
	return l
}

func TestEachLayerHasASizeAndAFrameRateThatSuitTheSource(t *testing.T) {
	for _, tc := range []struct {
		rule, ladder  string
		width, height int
		rate          float64 // after the camera has left out those over maxRate
		want          string
	}{
		{"detail halves the lower layers' frames", "detail", 1280, 720, 30, "640x360@15 1280x720@15 1280x720@30"},
		{"motion keeps them", "Motion", 1280, 720, 30, "480x270@30 960x540@30 1280x720@30"},
		{"so does a list that gives no frame rates", "180p:300kbps,720p:1Mbps", 1280, 720, 31, "320x180@31 1280x720@31"},
		{"a list may give them", "180p15:300kbps,720p30:1Mbps", 1280, 720, 30, "320x180@15 1280x720@30"},
		{"25 and 50 frames are spaced evenly", "detail", 1280, 720, 25, "640x360@12.5 1280x720@12.5 1280x720@25"},
		{"as is film", "detail", 1280, 720, 23.976, "640x360@12 1280x720@12 1280x720@24"},
		{"half of 20 would be too few", "detail", 1280, 720, 20, "640x360@20 1280x720@20 1280x720@20"},
		{"a slow camera loses none", "detail", 1280, 720, 2, "640x360@2 1280x720@2 1280x720@2"},
		{"an upright picture is like any other", "detail", 720, 1280, 30, "360x640@15 720x1280@15 720x1280@30"},
		{"a layer with no more pixels to gain keeps its frames", "detail", 640, 512, 30, "450x360@15 640x512@30 640x512@30"},
		{"even the lowest", "detail", 320, 180, 30, "320x180@30 320x180@30 320x180@30"},
	} {
		var got []string
		for _, layer := range ladderOf(tc.ladder) {
			width, height := layer.Size(tc.width, tc.height)
			fps := tc.rate / float64(layer.Stride(tc.width, tc.height, tc.rate))
			got = append(got, fmt.Sprintf("%dx%d@%g", width, height, math.Round(fps*10)/10))
		}
		if got := strings.Join(got, " "); got != tc.want {
			t.Errorf("%s: got %s, want %s", tc.rule, got, tc.want)
		}
	}
}

// A source of 50 becomes 25 on the top layer, and 12.5 below it.
func TestTheLowerLayersShareEveryOtherPictureOfTheTopLayer(t *testing.T) {
	t.Parallel()
	const step = 20 * time.Millisecond
	var c struct {
		Encoders
		mu     sync.Mutex
		frames [media.MaxLayers][]client.Frame
	}
	written := func() [media.MaxLayers][]client.Frame {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.frames
	}
	s := Settings{Codec: client.VP8, Ladder: ladderOf("72p15:100kbps,90p15:200kbps,90p:400kbps"), Log: testkit.Logger(t)}
	layers := c.StartLayers(t.Context(), s, s.Ladder, 160, 90, 50, func(f client.Frame) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.frames[f.Layer] = append(c.frames[f.Layer], f)
	})
	defer layers.Close()
	began, blank := time.Now().Add(time.Hour), &Pixels{I420: make([]byte, 160*90*3/2)} // so that none is ever late
	for n := range 12 {
		stamp := time.Duration(n) * step
		layers.Offer(Picture{Pixels: blank, Stamp: stamp, Captured: began.Add(stamp), Width: 160, Height: 90}, true)
		eventually(t, "the encoders have taken it", func() bool { return blank.holders.Load() == 0 })
	}
	for layer, want := range [][]int{{0, 4, 8}, {0, 4, 8}, {0, 2, 4, 6, 8, 10}} {
		eventually(t, "its frames are out", func() bool { return len(written()[layer]) >= len(want) })
		var got []int
		for _, f := range written()[layer] {
			got = append(got, int(f.Captured.Sub(began)/step))
		}
		if !slices.Equal(got, want) {
			t.Errorf("layer %d has pictures %v, want %v", layer, got, want)
		}
	}
	if width := binary.LittleEndian.Uint16(written()[0][0].Data[6:]); width != 128 || c.TakeStats().Skipped > 0 {
		t.Errorf("the base layer is %d wide, or the pictures that it leaves out count as skipped", width)
	}
}

func TestALayerIsHeldToItsBitrateWhenItsEncoderIsNot(t *testing.T) {
	const bitrate, seconds = 300 * units.Kbps, 60
	for _, tc := range []struct {
		rule        string
		fps         int
		spends      func(second int) float64 // as a share of the bitrate
		least, most float64                  // of the pictures are encoded
	}{
		{"one that keeps to it loses nothing", 15, func(int) float64 { return 1.01 }, 1, 1},
		{"nor does a burst that it pays back", 15, func(s int) float64 { return []float64{1.8, 0.2}[s%2] }, 1, 1},
		{"half as much again costs a third", 15, func(int) float64 { return 1.5 }, 0.66, 0.71},
		{"no two in a row are left out", 15, func(int) float64 { return 10 }, 0.5, 0.51},
		{"it is soon forgiven", 15, func(s int) float64 { return []float64{10, 0.5}[min(s/2, 1)] }, 0.96, 0.99},
		{"a slow camera's gap would be a freeze", 10, func(int) float64 { return 2 }, 1, 1},
	} {
		o, interval, kept := overshoot{bitrate: bitrate}, time.Second/time.Duration(tc.fps), 0
		for n := range seconds * tc.fps {
			if o.admits(interval, 1) {
				o.add(bitrate.Times(tc.spends(n / tc.fps)).In(interval))
				kept++
			}
		}
		if share := float64(kept) / float64(seconds*tc.fps); share < tc.least || share > tc.most {
			t.Errorf("%s: %.3f of the pictures were encoded", tc.rule, share)
		}
	}
}

// A drone hovers, and then flies on. A frame of over 400 ms could not cross a link that just carries its layer in time.
func TestTheFirstFrameOfAMovementIsNoLargerThanItsLayerCanCarry(t *testing.T) {
	t.Parallel()
	const width, height, hovers, flies = 640, 360, 75, 5
	layer := detail[0]
	e := encoder{Layer: layer, codec: client.VP8, width: width, height: height, rate: 15, stride: 2}
	ground := fmt.Sprintf(`color=gray:size=%dx%d:duration=0.04,noise=c0s=30,loop=%d:1,setpts=N/15/TB,rotate='max(0,n-%d)/100':fillcolor=gray,format=yuv420p`,
		width, height, hovers+flies, hovers)
	raw := testkit.Must(exec.Command("ffmpeg", "-f", "lavfi", "-i", ground, "-fps_mode", "passthrough", "-f", "rawvideo", "-").Output())
	var pictures bytes.Buffer
	header, stamp := container.IVFHeader("I420", width, height), int64(0)
	for i420 := range slices.Chunk(raw, width*height*3/2) {
		container.WriteIVF(&pictures, header, stamp, i420)
		header, stamp = nil, stamp+int64(e.step(1))
	}
	ffmpeg := exec.Command("ffmpeg", e.args()...)
	ffmpeg.Stdin = &pictures
	frames := bufio.NewReader(bytes.NewReader(testkit.Must(ffmpeg.Output())))
	for n := range hovers + flies {
		size := units.Bytes(len(testkit.Must(readIVF(frames)).Data))
		if takes := layer.Bitrate.TimeFor(size); takes > media.Deadline {
			t.Errorf("frame %d takes %v of its layer", n, takes)
		}
	}
}

func TestAWrongListOfLayersIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"":                        "as in 180p",
		"720p":                    "as in 180p",
		"720p:3500":               "as in 180p",
		"4320p:20Mbps":            "to 2160p",
		"2160p:99999999999Mbps":   "to 20Mbps",
		"720p:3Mbps,180p:1Mbps":   "from the lowest",
		"sharp":                   "write detail, motion",
		"720p5:1Mbps":             "from 12 to 30 frames",
		"720p60:1Mbps":            "from 12 to 30 frames",
		"180p:1Mbps,720p15:2Mbps": "no fewer frames",
		"72p:1Mbps,72p:2Mbps,72p:3Mbps,72p:4Mbps": "at most 3",
	} {
		if err := new(Ladder).UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
