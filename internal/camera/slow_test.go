package camera

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestADecoderOutlastsItsSourcesOwnInterval(t *testing.T) {
	const s = time.Second
	for _, tc := range []struct {
		rule  string
		steps []time.Duration
		want  time.Duration
	}{
		{"a frame in four seconds", []time.Duration{0, 4 * s, 4 * s, 4 * s}, 10 * s},
		{"one pause is no interval", []time.Duration{0, frameTime, frameTime, 4 * s}, sourcePatience},
		{"it has sped up", []time.Duration{0, 4 * s, 4 * s, frameTime}, sourcePatience},
	} {
		r, stamp := new(replay), time.Duration(0)
		for _, step := range tc.steps {
			stamp += step
			r.add(datedUnit{Unit: ingest.Unit{Key: true, DTS: stamp, Arrived: time.Unix(1e9, 0).Add(stamp)}}, false)
		}
		if got := (Source{codec: ingest.H264, units: &replayReader{replay: r}, mayBeSlow: true}).patience(); got != tc.want {
			t.Errorf("%s: it is given %v", tc.rule, got)
		}
	}
}

func TestACameraThatWasHungUpOnAfterOnePictureIsGivenLonger(t *testing.T) {
	t.Parallel()
	camera := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer camera.Close()
	picture := picturesOf(t, 1, "libx264 -preset ultrafast -tune zerolatency -qp 5")[0]
	prepare(t, Source{Name: "tcp://" + camera.Addr().String()}, client.VP8).start(func(client.Frame) {})
	for call, wait := range []time.Duration{patience, sourcePatience + time.Second} {
		link := testkit.Must(camera.Accept())
		defer link.Close()
		testkit.Must(link.Write(picture))
		link.SetReadDeadline(time.Now().Add(wait))
		if _, err := io.Copy(io.Discard, link); os.IsTimeout(err) != (call == 1) {
			t.Fatalf("call %d ends with %v", call+1, err)
		}
	}
}
