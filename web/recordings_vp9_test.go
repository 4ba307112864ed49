package web_test

import (
	"bytes"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/ivfreader"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestChromiumShowsARecordingOfVP9(t *testing.T) {
	f := flight{t.TempDir(), time.Now().Add(-time.Hour)}
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30:d=3 -c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 30 -keyint_min 30 -f ivf -")...).Output())
	reader, _, err := ivfreader.NewWith(bytes.NewReader(stream))
	must(t, err)
	recorder := testkit.Must(archiver.Start(archiver.Config{Dir: f.dir, Camera: "mast", Basis: client.Arrival, Log: slog.New(slog.DiscardHandler)}))
	for n := range 90 {
		data, _, err := reader.ParseNextFrame()
		must(t, err)
		now := time.Now()
		recorder.Unit(source.ID{}, ingest.Unit{Codec: ingest.VP9, Data: data, Key: n%30 == 0, PTS: f.at(n).Sub(f.start), NoDTS: true, Arrived: now, Held: now.Sub(f.at(n))})
	}
	must(t, recorder.Close())
	f.mustShow(t, 50)
}

func TestChromiumShowsTheFirstVersionsRecordingOfVP9(t *testing.T) {
	f := flight{t.TempDir(), testkit.Must(time.Parse(time.RFC3339, "2027-01-09T01:38:32.702Z"))}
	must(t, os.CopyFS(f.dir+"/mast", os.DirFS("../internal/archive/testdata/v1-codecs/vp9")))
	f.mustShow(t, 15)
}
