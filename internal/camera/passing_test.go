package camera

import (
	"bytes"
	"context"
	"image/jpeg"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/lab/testcard"
)

const pilotsWidth = 480

// passedOn returns a watched camera whose pilot sends numbered pictures at its top layer's rate, through a filter of packets.
func passedOn(t *testing.T, options, packets string) (c *called, described *atomic.Pointer[client.Passed]) {
	file := generated(t, "flight.flv", "testsrc2=size=480x270:rate=30:duration=30,noise=c0s=12:c0f=t,"+testcard.Numbering()+
		" -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 30 -sc_threshold 0 -b:v 600k -maxrate 600k -bufsize 100k "+options)
	described = new(atomic.Pointer[client.Passed])
	c = answer(t, "rtmp", func(c *called) {
		testkit.Must(0, c.Ladder.UnmarshalText([]byte("72p15:100kbps,144p:600kbps")))
		c.history = c.History()
		c.Observers = append(c.Observers, c.history)
		c.PassThrough, c.Describe = true, func(_ int, d client.Passed) { described.Store(&d) }
	})
	c.watched.Store(true)
	background(t, func(ctx context.Context) {
		exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -stream_loop -1 -i "+file+" -c copy -bsf:v "+packets+" -flush_packets 1 -f flv rtmp://"+c.address+"/live/key")...).Run()
	})
	return c, described
}

// makers returns who made each run of the top layer's frames.
func (c *called) makers() (runs []string) {
	for _, f := range c.made.got()[1] {
		switch {
		case !f.Keyframe:
		case f.Codec == client.VP8:
			runs = append(runs, "vp8")
		case decode.ShapeOf(ingest.Unit{Codec: ingest.H264, Data: f.Data}).Width == pilotsWidth:
			runs = append(runs, "pilot")
		default:
			runs = append(runs, "x264")
		}
	}
	return slices.Compact(runs)
}

func (c *called) awaitMakers(t *testing.T, last ...string) {
	t.Helper()
	eventually(t, "the top layer is by "+strings.Join(last, ", then "), func() bool {
		runs := c.makers()
		return slices.Equal(runs[max(0, len(runs)-len(last)):], last)
	})
}

// checkPlays fails unless a layer decodes, in order. It returns the pictures' numbers.
func checkPlays(t *testing.T, frames []encoded) (numbers []int) {
	t.Helper()
	for len(frames) > 0 {
		end := slices.IndexFunc(frames, func(f encoded) bool { return f.Codec != frames[0].Codec })
		if end < 0 {
			end = len(frames)
		}
		bandsOf(t, frames[:end])
		numbers, frames = append(numbers, numbersOf(frames[:end])...), frames[end:]
	}
	if !slices.IsSorted(numbers) {
		t.Errorf("the pictures are %v", numbers)
	}
	return numbers
}

func TestAPassedLayerHasKeyframesOnRequestAndChangesCodec(t *testing.T) {
	t.Parallel()
	c, described := passedOn(t, "", "null")
	c.awaitMakers(t, "pilot")
	if d := described.Load(); d.Bitrate < 450_000 || d.Bitrate > 750_000 || d.Keyframe == 0 || !d.Periodic {
		t.Errorf("it is described as %+v", d)
	}
	for runs := len(c.makers()); len(c.makers()) == runs; { // a request just before the pilot's keyframe needs no other
		frames := len(c.made.got()[1])
		c.RequestKeyframe(1)
		eventually(t, "a keyframe comes", func() bool { return keyframes(c.made.got()[1][frames:]) > 0 })
	}
	c.awaitMakers(t, "pilot", "x264", "pilot")
	c.ChangeCodec(client.VP8)
	c.awaitMakers(t, "vp8")
	eventually(t, "relays are told that it is encoded", func() bool { return *described.Load() == client.Passed{} })
	for _, frames := range c.made.got() {
		checkPlays(t, frames)
	}
}

func TestNoPictureIsPassedThatIsBuiltOnALoss(t *testing.T) {
	for _, damage := range []string{`noise=amount=0:drop=eq(mod(n\,90)\,70)`, `noise=amount=200*eq(mod(n\,90)\,70)`} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			c, _ := passedOn(t, "", damage)
			c.awaitMakers(t, "pilot")
			seen := len(c.made.got()[1])
			eventually(t, "it goes on beyond a loss", func() bool { return len(c.made.got()[1]) > seen+90 })
			for _, n := range checkPlays(t, c.made.got()[1]) {
				if n%90 >= 70 {
					t.Errorf("picture %d was sent", n)
				}
			}
		})
	}
}

func TestAStillIsMadeOfAPassedPictureThatNoEncoderWasGiven(t *testing.T) {
	t.Parallel()
	c, _ := passedOn(t, "", "null")
	c.awaitMakers(t, "pilot")
	seen := len(c.made.got()[1])
	eventually(t, "more are passed", func() bool { return len(c.made.got()[1]) > seen+10 })
	got := c.made.got()
	top, numbers := got[1], numbersOf(got[1])
	n := len(top) - 5
	for slices.ContainsFunc(got[0], func(f encoded) bool { return f.Captured.Equal(top[n].Captured) }) {
		n--
	}
	still := testkit.Must(c.history.Still(t.Context(), client.StillRequest{Captured: top[n].Captured}))
	picture := testkit.Must(jpeg.Decode(bytes.NewReader(still.JPEG)))
	if got := testcard.Number(picture); got != numbers[n] || picture.Bounds().Dx() != pilotsWidth {
		t.Errorf("it shows picture %d in %v, want %d", got, picture.Bounds(), numbers[n])
	}
}

func TestASourceWithBFramesIsEncoded(t *testing.T) {
	t.Parallel()
	c, _ := passedOn(t, "-bf 1 -x264-params b-adapt=0", "null")
	eventually(t, "it has outlasted three keyframes", func() bool { return len(c.made.got()[1]) > 100 })
	if makers := c.makers(); !slices.Equal(makers, []string{"x264"}) {
		t.Errorf("the top layer is by %v", makers)
	}
}
