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
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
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
	if _, err := (Source{Name: "udp://127.0.0.1:" + port, Open: true}).dial(t.Context()); err != nil {
		t.Errorf("it wants the other's address too: %v", err)
	}
}

func TestAListThatNamesAPipeIsNoRecording(t *testing.T) {
	folder := t.TempDir()
	testkit.Must(0, syscall.Mkfifo(filepath.Join(folder, "a pipe"), 0o600))
	for _, text := range []string{"ffconcat version 1.0\nfile 'a pipe'\n", "ffconcat version 1.0\r\nfile\ta\\ pipe\r\n", "#EXTM3U\n#EXTINF:1,\na pipe\n#EXT-X-ENDLIST\n"} {
		list := filepath.Join(folder, "list")
		testkit.Must(0, os.WriteFile(list, []byte(text), 0o600))
		if _, err := (Source{Name: list}).input(); err == nil {
			t.Errorf("%q is played", text)
		}
	}
}

func TestADecoderOfStandardInputHasHungOnlyIfItLeavesThatUnread(t *testing.T) {
	for waiting, want := range map[int]error{0: context.DeadlineExceeded, 4096: ErrHung} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			d := &decoder{child: new(child), source: Source{Name: "/dev/stdin"}}
			d.life, d.kill = context.WithCancelCause(ctx)
			d.headed.Store(true)
			d.turns.Store(1)
			if d.watchInput(func() int { return waiting }, calledPatience); context.Cause(d.life) != want {
				t.Errorf("with %d bytes waiting: %v", waiting, context.Cause(d.life))
			}
		})
	}
}

// stillUnit returns a keyframe of H.264, with its parameter sets.
func stillUnit(t *testing.T) ingest.Unit {
	return ingest.Unit{Codec: ingest.H264, Key: true, Data: testkit.Must(os.ReadFile(encodeTo(t, "flight.h264", "-s 160x96 -frames:v 1 -c:v libx264 -tune zerolatency -threads 1")))}
}

func TestAPictureNeedsNoneOfItsVUI(t *testing.T) {
	u := stillUnit(t)
	sps := findSPS(u.Data)
	u.Data = bytes.Replace(u.Data, sps, sps[:len(sps)-2], 1)
	d, v := new(decoder), vetting{follower: follower{codec: "h264"}}
	if v.vet(d, u); d.damage.Broken() || shapeOf(u).width != 160 {
		t.Errorf("it is %d wide, and doubted because %q", shapeOf(u).width, d.doubt)
	}
}

func TestOnlyTheReplayedPicturesAreSkipped(t *testing.T) {
	const replayed = 10
	r, u, source := new(replay), stillUnit(t), Source{Name: CalledSource, resumed: true}
	bring := func() {
		for n := range time.Duration(replayed) {
			u.Key, u.PTS, u.DTS = len(r.units) == 0, n*frameTime, n*frameTime
			r.add(datedUnit{Unit: u}, false)
		}
	}
	bring()
	testkit.Must(0, source.replayFrom(t.Context(), r, patience, maxRate))
	bring()
	r.end(io.EOF)
	d, shown := testkit.Must(source.decode(t.Context(), new(tap.Tap), func(*child) {})), 0
	defer d.close(nil)
	for _, err := d.next(); err == nil; _, err = d.next() {
		shown++
	}
	if shown != 1+replayed {
		t.Errorf("%d pictures came out, want the newest of the replay and the %d after it", shown, replayed)
	}
}
