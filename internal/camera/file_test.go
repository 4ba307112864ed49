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
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAPipeIsALiveSource(t *testing.T) {
	for _, format := range []string{"mpegts", "flv", "h264"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			pipe := filepath.Join(t.TempDir(), "pipe")
			if err := syscall.Mkfifo(pipe, 0o600); err != nil {
				t.Fatal(err)
			}
			i := inspect(t, source.Source{Name: pipe}, newDrone(), "-y -f "+format+" "+pipe)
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
		d, err := open(t.Context(), source.Source{Name: name})
		if err != nil {
			t.Fatal(name, err)
		}
		d.End(nil)
	}
}

func TestAFileThatIsStillWrittenIsNotPlayedAsARecording(t *testing.T) {
	t.Parallel()
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=1 -f mpegts -")...).Output())
	file := testkit.Must(os.Create(filepath.Join(t.TempDir(), "flight.ts")))
	defer file.Close()
	file.Write(video)
	r := prepare(t, source.Source{Name: file.Name()}, client.VP8)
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
		if err := (source.Source{Name: list}).Check(); (err != nil) != live {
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
			if err := (source.Source{Name: filepath.Join(folder, list)}).Check(); (err != nil) != live {
				t.Errorf("%s, with one that ends with %q: %v", list, end, err)
			}
		}
	}
}

func TestStandardInputOutlivesASilenceAndItsDecoderInAnyContainer(t *testing.T) {
	stdin := testkit.Must(syscall.Dup(0))
	defer syscall.Close(stdin)
	defer unix.Dup2(stdin, 0)
	// A copy from MPEG-TS or RTSP keeps their 90,000 ticks a second.
	const x264, mp4 = "-c:v libx264 -preset ultrafast -g 10 -f ", "mp4 -video_track_timescale 90000 -movflags empty_moov+frag_every_frame"
	for _, options := range []string{x264 + "flv", x264 + "nut", x264 + "matroska", x264 + "mpegts", x264 + "h264", x264 + mp4, "-c:v mpeg4 -g 10 -f " + mp4,
		x264 + "nut -enc_time_base 1/90000", "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -lag-in-frames 0 -g 10 -f " + mp4} {
		t.Run(options, func(t *testing.T) {
			video := encodedBy(options)
			ours, theirs, _ := os.Pipe()
			defer theirs.Close()
			unix.Dup2(int(ours.Fd()), 0)
			ours.Close()
			go theirs.Write(video[:len(video)/2])
			decoders := decodersOf(t.Context(), source.Source{Name: "/dev/stdin", Lossless: true}, source.Options{})
			d := testkit.Must(decoders.Open(t.Context()))
			for range 10 {
				testkit.Must(d.Next())
			}
			d.End(ffmpeg.ErrSilent)
			decoders.Line.Review(ffmpeg.ErrSilent, true)
			go theirs.Write(video[len(video)/2:])
			d = testkit.Must(decoders.Open(t.Context()))
			defer d.End(nil)
			for p := testkit.Must(d.Next()); p.Unit.Nth < 45 || p.Damaged; {
				p = testkit.Must(d.Next())
			}
		})
	}
}
