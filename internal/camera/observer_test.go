package camera

import (
	"context"
	"net"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// witness notes the unit that each time of capture leads to.
type witness struct{ units, captures sync.Map }

func (w *witness) Unit(id source.ID, _ ingest.Unit) { w.units.Store(id, true) }

func (w *witness) Picture(p source.Picture) {
	if _, ok := w.units.LoadAndDelete(p.ID); ok {
		w.captures.Store(p.Captured, p.ID)
	}
}

func TestEachFrameLeadsToAUnitOfItsOwn(t *testing.T) {
	free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	url := "rtmp://" + free.Addr().String() + "/live/key"
	var w witness
	r := prepare(t, source.Source{Name: url, Listen: true}, client.VP8)
	r.Observers = []source.Observer{&w}
	r.start(func(client.Frame) {})
	background(t, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=size=320x180:rate=30000/1001 -c:v libx264 -preset ultrafast -tune zerolatency -f flv "+url)...).Run()
		}
	})
	for layer, frames := range r.await(20) {
		for _, f := range frames {
			if _, ok := w.captures.Load(f.Captured); !ok {
				t.Errorf("layer %d's frame of %v leads to no unit", layer, f.Captured)
			}
		}
	}
}
