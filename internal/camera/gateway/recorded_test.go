package gateway

import (
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// tally counts the units of one call.
type tally struct{ atomic.Int32 }

func (k *tally) Unit(camera.SourceID, ingest.Unit) { k.Add(1) }
func (*tally) Picture(camera.Picture)              {}

func (r *rig) recordingGateway() (*Gateway, *[3]tally) {
	var calls [3]tally
	var n atomic.Int32
	return r.gateway(func(c *Config) {
		publish := c.Publish
		c.Publish = func(name, id string, source *camera.Camera) *camera.Publication {
			source.Recorder = &calls[n.Add(1)-1]
			return publish(name, id, source)
		}
	}), &calls
}

func TestWhatACallHadDeliveredIsRecordedThoughItsPilotCallsAgain(t *testing.T) {
	const frames = 30
	r := newRig(t)
	g, calls := r.recordingGateway()
	key, _ := keyFor("drone")
	flight := testkit.Must(exec.Command("ffmpeg", strings.Fields(film("96")[len("-re"):]+"-frames:v 30 -omit_video_pes_length 0 -f mpegts -")...).Output())
	config := srt.DefaultConfig()
	config.StreamId, config.PeerLatency = key, 3*time.Second
	first := testkit.Must(srt.Dial("srt", g.Addrs.SRT, config))
	defer first.Close()
	for datagram := range slices.Chunk(flight, 7*188) {
		first.Write(datagram)
	}
	r.awaitLog("a pilot has connected")
	r.fly(g, "104", key)
	eventually(t, "both are recorded", func() bool { return calls[0].Load() == frames && calls[1].Load() > 0 })
}

func TestARecordedCallThatIsOnTimeIsHungUpOnWhenItIsReplaced(t *testing.T) {
	r := newRig(t)
	g, calls := r.recordingGateway()
	key, _ := keyFor("drone")
	first := r.fly(g, "96", key)
	eventually(t, "it is recorded", func() bool { return calls[0].Load() > 0 })
	r.fly(g, "104", key)
	eventually(t, "the first is hung up on", first)
}

func TestARecordedPilotMayChangeItsCodec(t *testing.T) {
	r := newRig(t)
	g, _ := r.recordingGateway()
	key, _ := keyFor("drone")
	config := srt.DefaultConfig()
	config.StreamId, config.PeerLatency = key, 40*time.Millisecond
	conn := testkit.Must(srt.Dial("srt", g.Addrs.SRT, config))
	defer conn.Close()
	shown := r.watch("drone")
	eventually(t, "the first has been sent", r.ffmpeg(film("96")+"-t 3 -f mpegts -", conn))
	r.ffmpeg("-re -f lavfi -i testsrc2=r=30:s=104x96 -c:v mpeg2video -flush_packets 1 -muxdelay 0 -output_ts_offset 3600 -f mpegts -", conn)
	shown(104)
}
