package camera

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// ladder is for tests that want small layers, each with every picture.
var ladder = encode.Ladder{{Lines: 180, FPS: 30, Bitrate: 300 * units.Kbps}, {Lines: 360, FPS: 30, Bitrate: 1200 * units.Kbps}, {Lines: 720, FPS: 30, Bitrate: 3500 * units.Kbps}}

func TestALayerIsEncodedOnlyWhileItIsWantedAndResumesWithAKeyframe(t *testing.T) {
	t.Parallel()
	r := prepare(t, source.Source{Name: film(t, small)}, client.VP8)
	var top atomic.Bool
	var started atomic.Int32
	r.Wanted = func(layer int) bool { return layer == 0 || layer == 2 && top.Load() }
	r.Options = func(b units.Bitrate) string {
		started.Add(1)
		return encode.OwnOptions(client.VP8, b, 30)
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
		bandsOf(t, r.got()[2][rested:])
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
