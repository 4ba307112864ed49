package camera

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

func TestUDPThatIsSentToAnotherAddressIsAnotherCameras(t *testing.T) {
	_, port, _ := net.SplitHostPort(freeAddress())
	other, err := net.ListenPacket("udp", "127.0.0.2:"+port)
	if err != nil {
		t.Skip("this system has one loopback address")
	}
	defer other.Close()
	sender, pictures := testkit.Must(net.Dial("udp", "127.0.0.1:"+port)), pictureByPicture(t, 1)
	defer sender.Close()
	background(t, func(ctx context.Context) {
		for tick := time.Tick(frameTime); ctx.Err() == nil; <-tick {
			sender.Write(pictures[0])
		}
	})
	if _, err := source.NewLine(t.Context(), source.Source{Name: "udp://127.0.0.1:" + port, Open: true}, source.Options{}).Next(t.Context()); err != nil {
		t.Errorf("it wants the other's address too: %v", err)
	}
}

func TestAListThatNamesAPipeIsNoRecording(t *testing.T) {
	folder := t.TempDir()
	testkit.Must(0, syscall.Mkfifo(filepath.Join(folder, "a pipe"), 0o600))
	for _, text := range []string{"ffconcat version 1.0\nfile 'a pipe'\n", "ffconcat version 1.0\r\nfile\ta\\ pipe\r\n", "#EXTM3U\n#EXTINF:1,\na pipe\n#EXT-X-ENDLIST\n"} {
		list := filepath.Join(folder, "list")
		testkit.Must(0, os.WriteFile(list, []byte(text), 0o600))
		if err := (source.Source{Name: list}).Check(); err == nil {
			t.Errorf("%q is played", text)
		}
	}
}

// stillUnit returns a keyframe of H.264, with its parameter sets.
func stillUnit(t *testing.T) ingest.Unit {
	return ingest.Unit{Codec: ingest.H264, Key: true, Data: testkit.Must(os.ReadFile(encodeTo(t, "flight.h264", "-s 160x96 -frames:v 1 -c:v libx264 -tune zerolatency -threads 1")))}
}

func TestAPictureNeedsNoneOfItsVUI(t *testing.T) {
	u := stillUnit(t)
	sps := bytes.TrimRight(bytes.Split(u.Data, []byte(startCode))[1], "\x00")
	u.Data = bytes.Replace(u.Data, sps, sps[:len(sps)-2], 1)
	d := new(verify.Tracker)
	d.Add(u)
	if why, _, broken := d.LastDoubt(); broken || decode.ShapeOf(u).Width != 160 {
		t.Errorf("it is %d wide, and doubted because %q", decode.ShapeOf(u).Width, why)
	}
}

func TestOnlyTheReplayedPicturesAreSkipped(t *testing.T) {
	const replayed = 10
	r, u, src := new(source.Replay), stillUnit(t), source.Feed{Source: source.Source{Name: source.Called}, Resumed: true}
	bring := func() {
		for n := range time.Duration(replayed) {
			u.Key, u.PTS, u.DTS = n == 0 && src.Units == nil, n*frameTime, n*frameTime
			r.Add(source.Unit{Unit: u}, false)
		}
	}
	bring()
	testkit.Must(0, src.ReadFrom(t.Context(), r, patience))
	bring()
	r.End(io.EOF)
	d, shown := testkit.Must(decode.InputOf(src, decode.Output{}, encode.MaxRate).Start(t.Context(), patience)), 0
	defer d.End(nil)
	for _, err := d.Next(); err == nil; _, err = d.Next() {
		shown++
	}
	if shown != 1+replayed {
		t.Errorf("%d pictures came out, want the newest of the replay and the %d after it", shown, replayed)
	}
}

func TestAContainerInWhichALostDatagramWouldNotShowIsWithheld(t *testing.T) {
	for _, tc := range []struct {
		name, codec string
		withheld    bool
	}{{"flight.nut", "libx264", true}, {"flight.mkv", "ffv1", true}, {"flight.avi", "rawvideo", true}, {"flight.flv", "libx264", false},
		{"flight.avi", "mpeg4", true}, {"flight.avi", "png", false}} {
		src := pipeOf(t, encodeTo(t, tc.name, "-s 160x96 -c:v "+tc.codec))
		feed := testkit.Must(source.NewLine(t.Context(), src, source.Options{}).Next(t.Context()))
		feed.Name = "udp://127.0.0.1:1"
		d := testkit.Must(decode.InputOf(feed, decode.Output{}, encode.MaxRate).Start(t.Context(), patience))
		for range decode.LeastSteps {
			testkit.Must(d.Next())
		}
		if d.End(nil); d.Uncounted.Load() != tc.withheld {
			t.Errorf("%+v: it is the other way", tc)
		}
	}
}
