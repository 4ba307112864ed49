package recording

import (
	"io"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestARecorderNeedsAKeyframeOnceItsDiskHasCaughtUp(t *testing.T) {
	disk, out := io.Pipe()
	r, camera := Start(out), footage.Pipeline().Camera(0)
	defer r.Close()
	var n uint32
	add := func(keyframe bool) {
		if n++; keyframe {
			camera.RequestKeyframe(0)
		}
		r.Add(client.Frame{Keyframe: keyframe, Timestamp: 3000 * n, Data: camera.Next()[0].Data})
	}
	for add(true); r.dropped == 0; {
		add(false)
	}
	go io.Copy(io.Discard, disk)
	testkit.Poll{Every: time.Millisecond, Patience: time.Minute}.Until(t, "it needs a keyframe", r.NeedsKeyframe)
	if add(true); r.NeedsKeyframe() {
		t.Error("it needs another")
	}
}
