package decode

import (
	"context"
	"encoding/binary"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestAV1sDecoderHoldsNoPictureBack(t *testing.T) {
	t.Parallel()
	const fileHeader, frameHeader, sent = 32, 12, 10
	ivf, err := exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=64x48 -frames:v 10 -c:v libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -f ivf -")...).Output()
	if err != nil {
		t.Skip("this ffmpeg cannot encode AV1")
	}
	units := make(chan ingest.Unit, sent)
	for rest := ivf[fileHeader:]; len(rest) > 0; {
		end, at := frameHeader+binary.LittleEndian.Uint32(rest), time.Duration(len(units))*frameTime
		units <- ingest.Unit{Codec: ingest.AV1, Data: rest[frameHeader:end], PTS: at, DTS: at, Key: at == 0}
		rest = rest[end:]
	}
	src := Input{Feed: source.Feed{Link: new(tap.Tap), Source: source.Source{Name: source.Called}, First: <-units, Codec: ingest.AV1}}.fedBy(func(ctx context.Context) (ingest.Unit, error) {
		select {
		case u := <-units:
			return u, nil
		case <-ctx.Done():
			return ingest.Unit{}, ctx.Err()
		}
	}, encode.MaxRate)
	d := testkit.Must(src.Start(t.Context(), patience))
	defer d.End(nil)
	for n := range sent {
		d.Watchdog.Reset(source.ConnectPatience)
		if _, err := d.Next(); err != nil {
			t.Fatalf("only %d pictures of %d came out: %v", n, sent, err)
		}
	}
}

func TestADecoderThatGoesOnFromAStallShowsThatPictureAndHoldsNoneBack(t *testing.T) {
	t.Parallel()
	const keyframe, stalledAt = 10, 14
	units, r := unitsIn(t, encodeTo(t, "flight.flv", "-s 160x90 -r 25 -t 2 -c:v libx264 -preset ultrafast -g 10")), new(source.Replay)
	r.Add(source.Unit{Unit: units[keyframe]}, false)
	feed := source.Feed{Source: source.Source{Name: source.Called}, Link: new(tap.Tap), Resumed: true}
	testkit.Must(0, feed.ReadFrom(t.Context(), r, patience))
	for _, u := range units[keyframe+1:] {
		r.Add(source.Unit{Unit: u}, false)
	}
	feed.BuiltOn = stalledAt - keyframe
	d := testkit.Must(InputOf(feed, Output{}, encode.MaxRate).Start(t.Context(), patience))
	defer d.End(nil)
	if p := testkit.Must(d.Next()); p.Stamp != units[stalledAt].PTS || p.Damaged || p.Held > 0 {
		t.Errorf("it goes on at %v, damaged: %v, behind %d others", p.Stamp, p.Damaged, p.Held)
	}
	for range 3 {
		time.Sleep(2 * frameTime) // as while an encoder starts
		if p := testkit.Must(d.Next()); p.Held > 0 && p.Arrived.Sub(d.AskedAt) < frameTime/4 {
			t.Errorf("%d pictures that waited for us pass for held", p.Held)
		}
	}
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
			p := testkit.Must(d.Next())
			if by := 1 + n%2; p.width*by != want[0] || p.height*by != want[1] || d.Width != want[0] || p.Stamp != u.PTS || p.Damaged {
				t.Errorf("%s: picture %d is %dx%d, of %v; damaged: %v", source, n, p.width, p.height, p.Stamp, p.Damaged)
			}
			i420 := p.Pixels.I420
			if got, want := []byte{i420[len(i420)/3], i420[len(i420)*3/4], i420[len(i420)*11/12]}, []byte{123, 96, 75}; !within(got, want, 2) {
				t.Errorf("%s: picture %d is %v, want %v", source, n, got, want)
			}
		}
	}
}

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
func decodeHalvingOddOnes(t *testing.T, units []ingest.Unit) *Decoder {
	var asked atomic.Int32
	in := Input{Feed: source.Feed{Link: new(tap.Tap), First: units[0], Codec: units[0].Codec}, Output: Output{HalfSuffices: func() bool { return asked.Add(1)%2 == 0 }}}
	in = in.fedBy(func(ctx context.Context) (ingest.Unit, error) {
		if units = units[1:]; len(units) == 0 {
			<-ctx.Done()
			return ingest.Unit{}, ctx.Err()
		}
		return units[0], nil
	}, encode.MaxRate)
	d := testkit.Must(in.Start(t.Context(), patience))
	t.Cleanup(func() { d.End(nil) })
	return d
}

func TestLargePicturesAreDecodedOnSeveralCores(t *testing.T) {
	for s, want := range map[Shape]int{{Width: 1920, Height: 1080, Rate: 31}: 1, {Width: 1920, Height: 1080, Rate: 60}: 2, {Width: 3840, Height: 2160, Rate: 30}: 3} {
		if got := s.FrameThreads(); got != want {
			t.Errorf("%+v: %d threads", s, got)
		}
	}
}

func TestVP8HasTheColoursThatItsContainerNames(t *testing.T) {
	t.Parallel()
	file := testkit.Must(os.Open(generated(t, "flight.webm", green+"bt709,format=yuv420p -colorspace bt709 -frames:v 1 -c:v libvpx")))
	first := testkit.Must(testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{AnyFormat: true}, file)).Read())
	in := Input{Feed: source.Feed{Link: new(tap.Tap), First: first, Codec: first.Codec, Format: first.Format}}
	d := testkit.Must(in.fedBy(func(ctx context.Context) (ingest.Unit, error) {
		<-ctx.Done()
		return ingest.Unit{}, ctx.Err()
	}, encode.MaxRate).Start(t.Context(), patience))
	defer d.End(nil)
	i420 := testkit.Must(d.Next()).Pixels.I420
	if got, want := []byte{i420[len(i420)/3], i420[len(i420)*3/4], i420[len(i420)*11/12]}, []byte{123, 96, 75}; !within(got, want, 2) {
		t.Errorf("it is %v, want %v", got, want)
	}
}

func TestAWriterThatNamesNoColoursHasNotThoseOfTheLast(t *testing.T) {
	t.Parallel()
	const unnamed = "bt601,format=yuv420p,setparams=colorspace=unknown:range=unknown"
	var units []ingest.Unit
	for _, source := range []string{
		"bt709,format=yuv420p -colorspace bt709", unnamed, "bt709:out_range=pc,format=yuvj420p -colorspace bt709", unnamed,
		"bt709,format=yuv420p -colorspace bt709", unnamed + ":color_primaries=bt709",
	} {
		u := unitsOf(t, green+source+" -frames:v 1")[0]
		u.PTS = time.Duration(len(units)) * frameTime
		u.DTS = u.PTS
		units = append(units, u)
	}
	for first := range units { // which decides what filter converts them
		d := decodeHalvingOddOnes(t, units[first:])
		for n := first; n < len(units); n++ {
			p, err := d.Next()
			if err != nil && n > first && d.Input.scaling.bt709 && d.End(err) == errOtherColours {
				break
			}
			i420 := testkit.Must(p, err).Pixels.I420
			if got, want := []byte{i420[len(i420)/3], i420[len(i420)*3/4], i420[len(i420)*11/12]}, []byte{123, 96, 75}; !within(got, want, 2) {
				t.Errorf("picture %d, in a decoder that began with %d, is %v, want %v", n, first, got, want)
			}
		}
	}
}

func TestADecoderThatANewKeyframeOvertakesAsItJoinsShowsThatKeyframe(t *testing.T) {
	t.Parallel()
	const group = 25
	units, r := unitsIn(t, encodeTo(t, "flight.flv", "-s 160x90 -r 25 -t 2 -c:v libx264 -preset ultrafast -g 25")), new(source.Replay)
	feed, began := source.Feed{Source: source.Source{Name: source.Called}, Link: new(tap.Tap), Resumed: true}, time.Now()
	for n, u := range units {
		if n == group {
			testkit.Must(0, feed.ReadFrom(t.Context(), r, patience))
		}
		u.Arrived = began.Add(u.DTS)
		r.Add(source.Unit{Unit: u}, false)
	}
	d := testkit.Must(InputOf(feed, Output{}, encode.MaxRate).Start(t.Context(), patience))
	defer d.End(nil)
	if p := testkit.Must(d.Next()); p.Stamp != units[group].PTS || p.Damaged {
		t.Errorf("its first picture is at %v, and the keyframe at %v; damaged: %v", p.Stamp, units[group].PTS, p.Damaged)
	}
}
