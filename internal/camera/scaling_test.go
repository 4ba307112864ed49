package camera

import (
	"context"
	"encoding/binary"
	"os"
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
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/lab/testcard"
)

// unitsOf returns the units of a stream of H.264 that ffmpeg has made from a filter graph and what follows it.
func unitsOf(t *testing.T, arguments string) (units []ingest.Unit) {
	const delimiter = "\x00" + startCode + "\x09"
	file := generated(t, "flight.h264", arguments+" -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -bsf:v h264_metadata=aud=insert")
	for n, data := range strings.Split(string(testkit.Must(os.ReadFile(file))), delimiter)[1:] {
		stamp := time.Duration(n) * frameTime
		units = append(units, ingest.Unit{Codec: ingest.H264, Data: []byte(delimiter + data), Key: n == 0, PTS: stamp, DTS: stamp, Arrived: time.Now()})
	}
	return units
}

// decodeHalvingOddOnes returns a decoder of those units for the default layers, which is told that every other picture may be halved.
func decodeHalvingOddOnes(t *testing.T, units []ingest.Unit) *decoder {
	var asked atomic.Int32
	in := input{Feed: source.Feed{First: units[0], Codec: units[0].Codec}, output: output{halfSuffices: func() bool { return asked.Add(1)%2 == 0 }}}
	in = in.fedBy(func(ctx context.Context) (ingest.Unit, error) {
		if units = units[1:]; len(units) == 0 {
			<-ctx.Done()
			return ingest.Unit{}, ctx.Err()
		}
		return units[0], nil
	}, maxRate)
	d := testkit.Must(in.decode(t.Context(), patience))
	t.Cleanup(func() { d.close(nil) })
	return d
}

func TestAHalvedPictureHasItsOwnTimestampAndTheSameColours(t *testing.T) {
	t.Parallel()
	for source, want := range map[string][2]int{
		"bt709:w=1920:h=1080,setsar=1,format=yuv420p -colorspace bt709":              {1280, 720},
		"bt709:w=1080:h=1920,setsar=1,format=yuv420p -colorspace bt709":              {720, 1280},
		"bt709:w=1440:h=1080,setsar=4/3,format=yuv420p -colorspace bt709":            {1280, 720},
		"bt709:out_range=pc:w=1280:h=720,setsar=1,format=yuvj420p -colorspace bt709": {1280, 720},
		"bt709:w=1280:h=720,setsar=1,format=yuv422p10le -colorspace bt709":           {1280, 720},
		"bt601:w=1280:h=960,setsar=1,format=yuv420p -colorspace smpte170m":           {960, 720},
		"bt601:w=1280:h=720,setsar=1,format=yuv420p,setparams=colorspace=unknown":    {1280, 720},
	} {
		units := unitsOf(t, green+source+" -frames:v 4")
		d := decodeHalvingOddOnes(t, units)
		for n, u := range units {
			p := testkit.Must(d.next())
			if by := 1 + n%2; p.width*by != want[0] || p.height*by != want[1] || d.width != want[0] || p.stamp != u.PTS || p.damaged {
				t.Errorf("%s: picture %d is %dx%d, of %v; damaged: %v", source, n, p.width, p.height, p.stamp, p.damaged)
			}
			i420 := p.pixels.i420
			if got, want := []byte{i420[len(i420)/3], i420[len(i420)*3/4], i420[len(i420)*11/12]}, []byte{123, 96, 75}; !within(got, want, 2) {
				t.Errorf("%s: picture %d is %v, want %v", source, n, got, want)
			}
		}
	}
}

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
			r.Ladder = ladderOf("72p:100kbps,144p:300kbps")
			r.Camera = testkit.Must(New(r.Config))
			var top atomic.Bool
			var started atomic.Int32
			r.Observers, r.Wanted = []source.Observer{decoded}, func(layer int) bool { return layer == 0 || layer == 1 && top.Load() }
			r.Options = func(b units.Bitrate) string {
				started.Add(1)
				return codecs[client.VP8].options(tuning{bitrate: b, fps: 30, keyframe: keyframeRatio})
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
