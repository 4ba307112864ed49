package camera

import (
	"context"
	"encoding/binary"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/lab/testcard"
)

// heights has that of each decoded picture, by its time of capture.
type heights struct{ sync.Map }

func (*heights) Unit(source.ID, ingest.Unit) {}
func (h *heights) Picture(p source.Picture)  { h.Store(p.Captured.UnixNano(), p.Height) }

func TestPicturesAreHalvedWhileNoWantedLayerNeedsMore(t *testing.T) {
	for name, options := range map[string]string{"in order": "", "B-frames": "-bf 2 -x264-params b-adapt=0 "} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			url := "rtmp://" + freeAddress() + "/live/key"
			r, decoded := prepare(t, source.Source{Name: url, Listen: true, Recorded: true}, client.VP8), new(heights)
			r.Ladder = nil
			testkit.Must(0, r.Ladder.UnmarshalText([]byte("72p:100kbps,144p:300kbps")))
			r.Camera = testkit.Must(New(r.Config))
			var top atomic.Bool
			var started atomic.Int32
			r.Observers, r.Wanted = []source.Observer{decoded}, func(layer int) bool { return layer == 0 || layer == 1 && top.Load() }
			r.Options = func(b units.Bitrate) string {
				started.Add(1)
				return encode.OwnOptions(client.VP8, b, 30)
			}
			r.start(func(client.Frame) {})
			background(t, func(ctx context.Context) {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=size=640x360,"+testcard.Numbering()+" "+quickH264+options+"-f flv "+url)...).Run()
				}
			})
			madeOf := func(f encoded) any {
				height, _ := decoded.Load(f.Captured.UnixNano())
				return height
			}
			for _, height := range []int{72, 144, 72, 144} {
				top.Store(height == 144)
				eventually(t, "the base layer is made of the picture that suffices", func() bool { return madeOf(r.await(2)[0][1]) == height })
			}
			frames := r.got()
			for _, f := range frames[1] {
				if madeOf(f) != 144 {
					t.Errorf("a frame of the top layer was made of %v lines", madeOf(f))
				}
			}
			if numbers := numbersOf(frames[0]); !slices.IsSorted(numbers) || len(numbers) != len(frames[0]) || binary.LittleEndian.Uint16(frames[0][0].Data[8:]) != 72 {
				t.Errorf("the base layer's %d frames show %v", len(frames[0]), numbers)
			}
			if n := started.Load(); n != 2 {
				t.Errorf("%d encoders were started for two layers", n)
			}
		})
	}
}

// The quick filter for BT.709 fails on a picture that names no matrix.
func TestACameraIsShownInItsColoursAfterItStopsNamingThem(t *testing.T) {
	t.Parallel()
	const x264 = " -c:v libx264 -preset ultrafast -tune zerolatency -g 5 -x264-params repeat-headers=1"
	named := generated(t, "named.h264", "color=white:s=320x240:d=3,format=yuv420p,setparams=colorspace=bt709"+x264)
	unnamed := generated(t, "unnamed.h264", strings.Replace(green, "d=1", "d=2", 1)+"bt601,format=yuv420p,setparams=colorspace=unknown:color_primaries=bt709"+x264)
	var shown atomic.Bool
	c := answer(t, "rtmp", func(c *called) { c.Observers = []source.Observer{lumaSeen{123, &shown}} })
	c.watched.Store(true)
	background(t, func(ctx context.Context) {
		exec.CommandContext(ctx, "ffmpeg", "-re", "-r", "25", "-i", "concat:"+named+strings.Repeat("|"+unnamed, 30), "-c", "copy", "-f", "flv", "rtmp://"+c.address+"/live/key").Run()
	})
	eventually(t, "a picture that names none is decoded", shown.Load)
	c.made.await(3)
}

// lumaSeen notes that a whole picture has had that brightness.
type lumaSeen struct {
	luma byte
	seen *atomic.Bool
}

func (lumaSeen) Unit(source.ID, ingest.Unit) {}

func (l lumaSeen) Picture(p source.Picture) {
	if !p.Damaged && within(p.I420, []byte{l.luma}, 2) {
		l.seen.Store(true)
	}
}
