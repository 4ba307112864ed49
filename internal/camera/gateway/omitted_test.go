package gateway

import (
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
)

type losses struct{ atomic.Int32 }

func (*losses) Frame(camera.Reencoded) {}
func (l *losses) Lost(error)           { l.Add(1) }

func TestARecorderIsToldOfAPilotsVideoThatCannotBeRead(t *testing.T) {
	r, told := newRig(t), new(losses)
	g := r.gateway(func(c *Config) {
		publish := c.Publish
		c.Publish = func(name, id string, source *camera.Camera) *camera.Publication {
			source.LayerRecorder = told
			return publish(name, id, source)
		}
	})
	flight := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i color=s=16x16 -frames:v 60 -c:v mjpeg -f mpegts -")...).Output())
	config := srt.DefaultConfig()
	config.StreamId, _ = keyFor("drone")
	pilot := testkit.Must(srt.Dial("srt", g.Addrs.SRT, config))
	defer pilot.Close()
	eventually(t, "it is told", func() bool {
		for datagram := range slices.Chunk(flight, 7*188) {
			pilot.Write(datagram)
		}
		return told.Load() > 0
	})
}
