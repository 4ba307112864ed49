package decode

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestAKeyframesOrientationHoldsForThePicturesAfterIt(t *testing.T) {
	t.Parallel()
	const topLeft = "color=black:s=1280x720,drawbox=0:0:640:360:white:fill -frames:v 8 -g 4 -c:v libx264 -preset ultrafast -tune zerolatency"
	for mark, corner := range map[string]int{"rotate=180": 3, "rotate=90": 2, "flip=horizontal": 1} {
		file := generated(t, "flight.ts", topLeft+" -bsf:v h264_metadata=display_orientation=insert:"+mark)
		// The second keyframe's mark follows its slices. In a copy it has moved to the next picture.
		testkit.Must(exec.Command("ffmpeg", "-i", file, "-c", "copy", file+".flv").Output())
		for _, name := range []string{file, file + ".flv"} {
			units := unitsIn(t, name)
			d := decodeHalvingOddOnes(t, units)
			for n := range units {
				p := testkit.Must(d.Next())
				var corners []byte
				for _, at := range [][2]int{{1, 1}, {3, 1}, {1, 3}, {3, 3}} {
					corners = append(corners, p.Pixels.I420[at[1]*p.height/4*p.width+at[0]*p.width/4])
				}
				if got := slices.Index(corners, slices.Max(corners)); got != corner || p.Damaged {
					t.Errorf("%s, %s: picture %d is white in corner %d, want %d; damaged: %v", filepath.Base(name), mark, n, got, corner, p.Damaged)
				}
			}
		}
	}
}

// In FLV that was copied from MPEG-TS, the mark of each keyframe but the first is with the next picture.
func TestAMarkThatComesAPictureLateTurnsItsKeyframeAndEndsWithIt(t *testing.T) {
	t.Parallel()
	const inOrder = whiteCorner + " -tune zerolatency"
	whole := joined(t, "ab.ts", generated(t, "a.ts", inOrder+marked+"rotate=180"), generated(t, "b.ts", inOrder))
	units, r := unitsIn(t, copied(t, "ab.flv", "-i "+whole))[4:], new(source.Replay)
	if bitstream.Marked(units[0].Data) || !bitstream.Marked(units[1].Data) {
		t.Fatal("the mark is not late")
	}
	r.Add(source.Unit{Unit: units[0]}, false)
	feed := source.Feed{Source: source.Source{Name: source.Called}, Link: new(tap.Tap)}
	testkit.Must(0, feed.ReadFrom(t.Context(), r, patience))
	time.AfterFunc(3*frameTime, func() {
		for _, u := range units[1:] {
			r.Add(source.Unit{Unit: u}, false)
		}
	})
	d := testkit.Must(InputOf(feed, Output{}, encode.MaxRate).Start(t.Context(), patience))
	defer d.End(nil)
	for n := range units {
		if got, want := brightestCorner(testkit.Must(d.Next())), []int{3, 0, 0}[n/8]; got != want {
			t.Errorf("picture %d is white in corner %d, want %d", n, got, want)
		}
	}
}

func TestAStreamIsTurnedByItsContainerOrElseByItsMarks(t *testing.T) {
	t.Parallel()
	const fragmented = " -tune zerolatency -aspect 10:3 -movflags empty_moov+frag_every_frame"
	for mark, corner := range map[string]int{"": 1, marked + "rotate=-90": 1, marked + "rotate=90": 2} {
		file := testkit.Must(os.Open(turnedByAQuarter(t, generated(t, "a.mp4", whiteCorner+fragmented+mark))))
		stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{AnyFormat: true}, file))
		first := testkit.Must(stream.Read())
		in := Input{Feed: source.Feed{Link: new(tap.Tap), First: first, Codec: first.Codec, Format: first.Format}}
		d := testkit.Must(in.fedBy(func(context.Context) (ingest.Unit, error) { return stream.Read() }, encode.MaxRate).Start(t.Context(), patience))
		for n := range 10 {
			if p := testkit.Must(d.Next()); brightestCorner(p) != corner || p.height < 3*p.width {
				t.Errorf("%q: picture %d is %dx%d, and white in corner %d", mark, n, p.width, p.height, brightestCorner(p))
			}
		}
		stream.Close(nil)
		d.End(nil)
	}
}
