package web_test

import (
	"bytes"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// recordOpenGroups keeps 5 s of H.264 in which only the first keyframe is an IDR picture.
func recordOpenGroups(t *testing.T, pyramid string) flight {
	f := flight{t.TempDir(), time.Now().Add(-time.Hour)}
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30:d=5 -c:v libx264 -preset veryfast -g 30 -bf 3 -b_strategy 0 "+
		"-x264-params scenecut=0:open-gop=1:b-pyramid="+pyramid+" -muxdelay 0 -f mpegts -")...).Output())
	recorder := testkit.Must(archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Arrival, Log: slog.New(slog.DiscardHandler)}))
	reader := &mpegts.Reader{R: bytes.NewReader(stream)}
	must(t, reader.Initialize())
	reader.OnDataH264(reader.Tracks()[0], func(pts, dts int64, units [][]byte) error {
		const tick = time.Second / 90_000
		now := time.Now()
		key := slices.ContainsFunc(units, func(unit []byte) bool { return h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS })
		recorder.Unit(camera.SourceID{}, ingest.Unit{
			Codec: ingest.H264, Data: testkit.Must(h264.AnnexB(units).Marshal()), Key: key,
			PTS: time.Duration(pts) * tick, NoDTS: true, Arrived: now, Held: now.Sub(f.start) - time.Duration(dts)*tick,
		})
		return nil
	})
	for reader.Read() == nil {
	}
	must(t, recorder.Close())
	return f
}

func (f flight) mustShow(t *testing.T, frame int) {
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), frame))
	b.await(`settled() || /cannot play/.test($('#cause').textContent)`)
	if !eval[bool](b, `Boolean(settled())`) {
		t.Errorf("it says: %s", eval[string](b, `$('#cause').textContent`))
	}
}

func TestChromiumShowsARecordingOfOpenGroups(t *testing.T) {
	recordOpenGroups(t, "none").mustShow(t, 50)
}

func TestChromiumShowsARecordingOfOpenGroupsWhoseBFramesAreReferences(t *testing.T) {
	if testkit.KnownBug(t, `it says: This browser cannot play this video. Download a clip`) {
		return
	}
	recordOpenGroups(t, "normal").mustShow(t, 50)
}
