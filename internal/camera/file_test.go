//go:build unix

package camera

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAPipeIsALiveSource(t *testing.T) {
	for _, format := range []string{"mpegts", "flv", "h264"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			pipe := filepath.Join(t.TempDir(), "pipe")
			if err := syscall.Mkfifo(pipe, 0o600); err != nil {
				t.Fatal(err)
			}
			i := inspect(t, Source{Name: pipe}, newDrone(), "-y -f "+format+" "+pipe)
			defer i.judge()
			i.awaitPicture()
		})
	}
}

func TestStandardInputAndSocketsAreReadAsPipes(t *testing.T) {
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=1 -f mpegts -")...).Output())
	send := func(to io.WriteCloser) { to.Write(video); to.Close() }

	ours, theirs, _ := os.Pipe()
	stdin := testkit.Must(syscall.Dup(0))
	defer syscall.Close(stdin)
	unix.Dup2(int(ours.Fd()), 0)
	defer unix.Dup2(stdin, 0)
	defer ours.Close()
	go send(theirs)

	socket := filepath.Join(testkit.Must(os.MkdirTemp("", "")), "s") // a test's own folder has too long a name
	defer os.RemoveAll(filepath.Dir(socket))
	listener := testkit.Must(net.Listen("unix", socket))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			send(conn)
		}
	}()
	for _, name := range []string{"/dev/stdin", socket} {
		d, err := Source{Name: name}.open(t.Context())
		if err != nil {
			t.Fatal(name, err)
		}
		d.close(nil)
	}
}

func TestAFileThatIsStillWrittenIsNotPlayedAsARecording(t *testing.T) {
	t.Parallel()
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=1 -f mpegts -")...).Output())
	file := testkit.Must(os.Create(filepath.Join(t.TempDir(), "flight.ts")))
	defer file.Close()
	file.Write(video)
	r := prepare(t, Source{Name: file.Name()}, client.VP8)
	r.start(func(client.Frame) {})
	for range 80 {
		file.Write(append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...)) // padding
		time.Sleep(50 * time.Millisecond)
	}
	if n := len(r.got()[0]); n > 0 {
		t.Errorf("%d frames were sent", n)
	}
	if !testing.Short() {
		r.await(5) // now that it is finished
	}
}

func TestALivePlaylistIsRefused(t *testing.T) {
	list := filepath.Join(t.TempDir(), "v.m3u8")
	for end, live := range map[string]bool{"": true, "#EXT-X-ENDLIST\n": false} {
		os.WriteFile(list, []byte("#EXTM3U\n#EXTINF:2,\nv0.ts\n"+end), 0o600)
		if _, err := (Source{Name: list}).input(); (err != nil) != live {
			t.Errorf("one that ends with %q: %v", end, err)
		}
	}
}

func TestAListThatNamesALivePlaylistIsRefused(t *testing.T) {
	folder := t.TempDir()
	os.Mkdir(filepath.Join(folder, "low"), 0o700)
	os.WriteFile(filepath.Join(folder, "master"), []byte("#EXTM3U\r\n#EXT-X-STREAM-INF:BANDWIDTH=1\r\nmaster\r\n#EXT-X-STREAM-INF:BANDWIDTH=2\r\nlow/v.m3u8\r\n"), 0o600)
	os.WriteFile(filepath.Join(folder, "concat"), []byte("ffconcat version 1.0\nfile 'master'\n"), 0o600)
	for end, live := range map[string]bool{"": true, "#EXT-X-ENDLIST\n": false} {
		os.WriteFile(filepath.Join(folder, "low", "v.m3u8"), []byte("#EXTM3U\n#EXTINF:2,\nv0.ts\n"+end), 0o600)
		for _, list := range []string{"master", "concat"} {
			if _, err := (Source{Name: filepath.Join(folder, list)}).input(); (err != nil) != live {
				t.Errorf("%s, with one that ends with %q: %v", list, end, err)
			}
		}
	}
}

func TestStandardInputIsGivenUpForASilenceOnlyIfItCanBeJoinedAgain(t *testing.T) {
	stdin := testkit.Must(syscall.Dup(0))
	defer syscall.Close(stdin)
	defer unix.Dup2(stdin, 0)
	for format, want := range map[string]bool{"flv": false, "nut": false, "matroska": false, "mpegts": true, "h264": true} {
		video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=2 -c:v libx264 -preset ultrafast -f "+format+" -")...).Output())
		ours, theirs, _ := os.Pipe()
		unix.Dup2(int(ours.Fd()), 0)
		ours.Close()
		go func() { theirs.Write(video); theirs.Close() }()
		d := testkit.Must(Source{Name: "/dev/stdin"}.open(t.Context()))
		for range 10 {
			testkit.Must(d.next())
		}
		eventually(t, "its packets are heard of", func() bool {
			d.mu.Lock()
			defer d.mu.Unlock()
			return d.holding.Packets() > 0
		})
		testkit.Must(d.next())
		if got := d.Watchdog.Stop(); got != want {
			t.Errorf("%s: it would be given up: %v", format, got)
		}
		d.close(nil)
	}
}

// A copy from MPEG-TS or RTSP keeps their 90,000 ticks a second.
func TestStandardInputInFragmentedMP4IsNotGivenUpForASilence(t *testing.T) {
	outlivesASilence(t, "libx264 -preset ultrafast")
}

func TestNorIsVP9WhichHasNoParameterSets(t *testing.T) {
	outlivesASilence(t, "libvpx-vp9 -deadline realtime -cpu-used 8 -lag-in-frames 0")
}

func outlivesASilence(t *testing.T, encoder string) {
	stdin := testkit.Must(syscall.Dup(0))
	defer syscall.Close(stdin)
	defer unix.Dup2(stdin, 0)
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i testsrc2=duration=2 -c:v `+encoder+`
		-video_track_timescale 90000 -movflags empty_moov+frag_every_frame -f mp4 -`)...).Output())
	ours, theirs, _ := os.Pipe()
	unix.Dup2(int(ours.Fd()), 0)
	ours.Close()
	go func() { theirs.Write(video); theirs.Close() }()
	d := testkit.Must(Source{Name: "/dev/stdin"}.open(t.Context()))
	defer d.close(nil)
	for range 10 {
		testkit.Must(d.next())
	}
	eventually(t, "its packets are heard of", func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return d.holding.Packets() > 0
	})
	if testkit.Must(d.next()); d.Watchdog.Stop() {
		t.Error("it would be given up, and the next decoder would have no header")
	}
}
