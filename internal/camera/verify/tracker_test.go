package verify

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestASenderThatStartsAnewWithAKeyframeIsNotDamaged(t *testing.T) {
	d := new(Tracker)
	for n, stamp := range []time.Duration{100, 101, 102, 103, 0, 1, 2, 3} {
		d.Add(ingest.Unit{Codec: ingest.MPEG4, Key: stamp%100 == 0, PTS: stamp * frameTime, DTS: stamp * frameTime, Arrived: time.Unix(1, 0).Add(time.Duration(n) * frameTime)})
	}
	if d.damage.Picture(frameTime) {
		t.Error("the picture after its keyframe counts as damaged")
	}
}

func TestAKeyframeThatHasLostItsFirstSliceMendsNothing(t *testing.T) {
	const startCode, idr = "\x00\x00\x01", "\x65"
	stream := string(testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i testsrc2=s=320x180 -frames:v 1
		-c:v libx264 -preset ultrafast -slices 3 -f h264 -`)...).Output()))
	tables, slices, _ := strings.Cut(stream, startCode+idr)
	_, rest, _ := strings.Cut(slices, startCode+idr)
	for keyframe, whole := range map[string]bool{stream: true, tables + startCode + idr + rest: false} {
		var d Tracker
		d.damage.Lost(0)
		vetKeyframe(&d, keyframe)
		if d.damage.Picture(0) == whole {
			t.Errorf("whole %v: it counts as damaged: %[1]v", whole)
		}
	}
}

func vetKeyframe(d *Tracker, h264 string) {
	d.Add(ingest.Unit{Codec: ingest.H264, Key: true, Data: []byte(h264)})
}

func TestARefreshThatHasOnlyBegunDoesNotPassForAWholeKeyframe(t *testing.T) {
	d := &Tracker{Unchecked: true}
	d.damage.Lost(0)
	if vetKeyframe(d, "\x00\x00\x01\x67\x42\x00\x00\x01\x41\x80"); !d.damage.Picture(0) {
		t.Error("its picture passes for whole")
	}
}

func TestOnlyARefreshThatIsExactAndCompleteMendsALoss(t *testing.T) {
	const predicted, intra = startCode + "\x41\xc0", startCode + "\x41\xb0"
	point := func(payload string) string { return startCode + "\x06\x05\x01\xaa\x06\x01" + payload + "\x80" }
	for rule, tc := range map[string]struct {
		keyframe string // as every picture is flagged
		mendedBy int
	}{
		"one that takes six pictures": {point("\x3c") + predicted, 7},
		"one that is not exact":       {point("\x38") + predicted, 0},
		"one that says nothing":       {predicted, 0},
		"intra pictures":              {intra, 2},
	} {
		d := Tracker{Lossless: true} // these are only the starts of pictures
		f, mendedBy := follower{codec: "h264"}, 0
		d.damage.Lost(0)
		for n := 1; n < 100 && mendedBy == 0; n++ {
			f.follow(&d, []byte(tc.keyframe), true, int64(3000*n))
			if d.damage.Packet(0, true, d.Gradual.Load()); !d.damage.Picture(0) {
				mendedBy = n
			}
		}
		if mendedBy != tc.mendedBy {
			t.Errorf("%s: it is mended by picture %d", rule, mendedBy)
		}
	}
}

func TestOnlyLargePacketsOfMPEGTSThatFFmpegParsesAreCounted(t *testing.T) {
	for _, tc := range []struct {
		format container.Format
		size   int
		large  bool
	}{
		{container.Format{Container: container.MPEGTS, Parsed: true}, 2 * largestWhole, true},
		{container.Format{Container: container.MPEGTS, Parsed: true}, largestWhole / 2, false},
		{container.Format{Container: container.MPEGTS}, 2 * largestWhole, false},
		{container.Format{Container: container.FLV}, 2 * largestWhole, false},
	} {
		d := new(Tracker)
		if d.heedFormat(ingest.Unit{Format: &tc.format, Data: make([]byte, tc.size)}); d.Large.Load() > 0 != tc.large {
			t.Errorf("%+v: %d are", tc, d.Large.Load())
		}
	}
}

func TestBytesOfAJPEGAreNotTakenForAnSPS(t *testing.T) {
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=0.2:size=160x90 -c:v libx264 -bf 2 -f h264 -")...).Output())
	packet := "\xff\xd8\x00\x00\x01" + string(findSPS(video))
	for codec, want := range map[string]bool{"h264": true, "mjpeg": false, "mpeg2video": false} {
		d := new(Tracker)
		d.heedKeyframe(codec, []byte(packet))
		if o := d.Opening.Load(); o.Reordered > 0 != want {
			t.Errorf("%s is taken to hold back %d pictures", codec, o.Reordered)
		}
	}
}

func FuzzHeaders(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x67\x42\xc0\x0d\xda\x05\x07\xe8\x40\x00\x00\x01\x65\x88\x84"), true)
	f.Add([]byte("\x01\x42\xc0\x0d\xff\xe1\x00\x08\x67\x42\xc0\x0d\xda\x05\x07\xe8"), true)
	f.Fuzz(func(t *testing.T, packet []byte, key bool) {
		for _, codec := range []string{"h264", "hevc"} {
			follower := follower{codec: codec}
			follower.follow(new(Tracker), packet, true, 0)
			follower.follow(new(Tracker), packet, key, 1)
		}
	})
}
