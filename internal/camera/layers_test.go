package camera

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// ladder is for tests that want small layers, each with every picture.
var ladder = Ladder{{180, 30, 300 * units.Kbps}, {360, 30, 1200 * units.Kbps}, {720, 30, 3500 * units.Kbps}}

func TestALayerIsEncodedOnlyWhileItIsWantedAndResumesWithAKeyframe(t *testing.T) {
	t.Parallel()
	r := prepare(t, source.Source{Name: film(t, small)}, client.VP8)
	var top atomic.Bool
	var started atomic.Int32
	r.Wanted = func(layer int) bool { return layer == 0 || layer == 2 && top.Load() }
	r.Options = func(b units.Bitrate) string {
		started.Add(1)
		return codecs[client.VP8].options(tuning{bitrate: b, fps: 30, keyframe: keyframeRatio})
	}
	r.start(func(client.Frame) {})
	more := func(layer int) {
		before := len(r.got()[layer])
		eventually(t, "a layer that is wanted has frames", func() bool { return len(r.got()[layer]) >= before+15 })
	}
	for range 2 {
		more(0) // by when those in flight are out
		rested := len(r.got()[2])
		if more(0); len(r.got()[1]) > 0 || len(r.got()[2]) > rested {
			t.Fatal("a layer that is not wanted was encoded")
		}
		top.Store(true)
		more(2)
		top.Store(false)
		decode(t, r.got()[2][rested:])
	}
	if n := started.Load(); n != 3 {
		t.Errorf("%d encoders were started for three layers", n)
	}
}

func TestLayersHaveTheSizesThatWereSet(t *testing.T) {
	t.Parallel()
	r := prepare(t, source.Source{Name: film(t, "size=1920x1080:rate=5")}, client.VP8)
	r.Ladder = nil
	testkit.Must(0, r.Ladder.UnmarshalText([]byte("144p:200kbps, 540p:2Mbps,1080p:6mbps")))
	r.Camera = testkit.Must(New(r.Config))
	r.start(func(client.Frame) {})
	r.await(1)
	var sizes []string
	for _, frames := range r.got() {
		sizes = append(sizes, fmt.Sprint(binary.LittleEndian.Uint16(frames[0].Data[6:]), "x", binary.LittleEndian.Uint16(frames[0].Data[8:])))
	}
	if got := fmt.Sprint(sizes, r.Ladder.Bitrates()); got != "[256x144 960x540 1920x1080] [200000 2000000 6000000]" {
		t.Error(got)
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

func TestHalvingGivesTheMeanOfEachFourPixels(t *testing.T) {
	const width, height = 28, 8
	from := make([]byte, width*height*3/2)
	rand.NewChaCha8([32]byte{}).Read(from)
	var want []byte
	for rest := from; len(rest) > 0; {
		w := width
		if len(rest) <= width*height/2 {
			w /= 2
		}
		for x := 0; x < w; x += 2 {
			want = append(want, byte((int(rest[x])+int(rest[x+1])+int(rest[w+x])+int(rest[w+x+1])+2)/4))
		}
		rest = rest[2*w:]
	}
	if halve(from, from, width, height); !slices.Equal(from[:len(want)], want) {
		t.Errorf("got %v, want %v", from[:len(want)], want)
	}
}
