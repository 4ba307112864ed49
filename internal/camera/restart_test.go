package camera

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// sender is a drone that is restarted by the test.
type sender struct {
	*inspection
	stop func()
}

// awaitSender returns an inspection whose drone has yet to send.
func awaitSender(t *testing.T, src source.Source) *sender {
	return &sender{inspect(t, src, newDrone(), ""), func() {}}
}

func (s *sender) restart(output string) {
	s.stop()
	ctx, stop := context.WithCancel(s.Context())
	stopped := make(chan struct{})
	s.stop = func() { stop(); <-stopped }
	background(s.T, func(context.Context) { s.drone.fly(ctx, output); close(stopped) })
}

func TestASenderThatIsReplacedWithinAConnectionIsDatedAfresh(t *testing.T) {
	for name, next := range map[string]string{
		"lookahead":  "-preset veryfast -tune film -threads 4 -bf 0",
		"B-frames":   "-bf 10 -x264-params b-adapt=0",
		"lower rate": `-vf select=not(mod(n\,6)) -fps_mode passthrough`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var forwarder longLink // so that only the stream shows the change
			near := freeAddress()
			s, to := awaitSender(t, source.Source{Name: "udp://" + near}), " -f mpegts udp://"+forwarder.udp(t, near)
			defer s.judge()
			s.restart(to)
			s.awaitPicture()
			s.awaitPicture()
			s.restart(next + to)
			before := len(s.frames())
			eventually(t, "the source is late, or shown", func() bool {
				d := s.delay()
				return d.Reordering+d.Decoding >= media.Deadline-frameTime || len(s.frames()) > before+30
			})
		})
	}
}

// In each the sender's queue grows by a second, and it is restarted at once.
func TestARestartOverUDPForgivesOnlyABacklogThatHasGone(t *testing.T) {
	const behind = time.Second
	start := func(t *testing.T, host string) (s *sender, link *longLink, restart func(newSocket bool)) {
		near, link := freeAddress(), new(longLink)
		listen := func(host string) *udpEnd {
			conn, err := net.ListenPacket("udp", host+":0")
			if err != nil {
				t.Skip("the sender cannot have its address:", err)
			}
			t.Cleanup(func() { conn.Close() })
			return &udpEnd{PacketConn: conn}
		}
		var in, out *udpEnd
		s = awaitSender(t, source.Source{Name: "udp://" + near})
		restart = func(newSocket bool) {
			if newSocket {
				if s.stop(); in != nil {
					out.Close() // and what it had yet to send is lost
				}
				out = listen(host)
				out.peer.Store(testkit.Must(net.ResolveUDPAddr("udp", near)))
				in = listen("127.0.0.1")
				go link.carry(out, in)
			}
			s.restart("-f mpegts udp://" + in.LocalAddr().String())
		}
		restart(true)
		s.awaitPicture()
		link.set(behind)
		eventually(t, "the agent sees a backlog", func() bool { return s.delay().Backlog >= behind/2 })
		return s, link, restart
	}
	// answer has a host's answers to probes take the link's time, or without a link never come.
	answer := func(t *testing.T, host string, link *atomic.Pointer[longLink]) {
		probed, err := net.ListenPacket("udp", fmt.Sprint(host, ":", tap.TraceroutePort))
		if err != nil {
			t.Skip("the sender cannot have its address:", err)
		}
		t.Cleanup(func() { probed.Close() })
		go func() {
			for {
				_, from, err := probed.ReadFrom(make([]byte, 1))
				if err != nil {
					return
				}
				var delay time.Duration
				if l := link.Load(); l != nil {
					delay = time.Duration(l.delay.Load())
				}
				time.AfterFunc(delay, func() { probed.WriteTo(nil, from) })
			}
		}()
	}
	t.Run("one behind a NAT stands", func(t *testing.T) {
		t.Parallel()
		answer(t, "127.0.0.41", new(atomic.Pointer[longLink]))
		s, _, restart := start(t, "127.0.0.41")
		defer s.judge()
		restart(true)
		time.Sleep(behind + 5*time.Second)
	})
	t.Run("one on its link is timed", func(t *testing.T) {
		t.Parallel()
		var timed atomic.Pointer[longLink]
		answer(t, "127.0.0.42", &timed)
		s, link, restart := start(t, "127.0.0.42")
		defer s.judge()
		timed.Store(link)
		restart(true)
		eventually(t, "its link is blamed", func() bool { return s.delay().RoundTrip >= behind })
	})
	t.Run("one behind a forwarder stands", func(t *testing.T) {
		t.Parallel()
		s, _, restart := start(t, "127.0.0.43")
		defer s.judge()
		restart(false)
		time.Sleep(behind + 4*time.Second)
	})
}

// Nothing tells it from a sender whose queue is in a forwarder, or on a link that cannot be timed.
func TestALateSenderThatIsRestartedOnItsOldSocketComesBack(t *testing.T) {
	if testkit.KnownBug(t, `it is on time, and still dark`) {
		return
	}
	var queue longLink
	near := freeAddress()
	s, to := awaitSender(t, source.Source{Name: "udp://" + near}), "-f mpegts udp://"+queue.udp(t, near)
	s.restart(to)
	s.awaitPicture()
	queue.set(time.Second)
	eventually(t, "the agent sees a backlog", func() bool { return s.delay().Backlog >= media.Deadline })
	s.stop()
	time.Sleep(time.Second)
	queue.set(0)
	before := len(s.frames())
	s.restart(to)
	if time.Sleep(4 * time.Second); len(s.frames()) == before {
		t.Error("it is on time, and still dark")
	}
}

// Its only keyframe comes after 8 s of pictures that cannot be decoded.
func TestAStreamThatIsJoinedBetweenKeyframesIsShownFromTheNext(t *testing.T) {
	for _, format := range []string{"mpegts", "mpeg"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			file := filepath.Join(t.TempDir(), "flight")
			testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i testsrc2=size=320x180:duration=9 -c:v libx264 -preset ultrafast -g 200
				-bsf:v noise=amount=0:drop=eq(n\,0) -flags -global_header -f `+format+" "+file)...).Output())
			video := testkit.Must(os.ReadFile(file))
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if w.Write(video); format == "mpegts" {
					w.(http.Flusher).Flush()
					<-r.Context().Done() // so a probe that waits for all its time never ends
				}
			}))
			defer server.Close()
			d, err := open(t.Context(), source.Source{Name: server.URL})
			if err != nil {
				t.Fatal(err)
			}
			d.End(nil)
		})
	}
}

func TestPicturesFollowTheSourcesSize(t *testing.T) {
	t.Parallel()
	url := "udp://" + freeAddress()
	r := prepare(t, source.Source{Name: url}, client.VP8)
	r.start(func(client.Frame) {})
	s := &sender{&inspection{T: t, drone: newDrone()}, func() {}}
	for _, size := range [][2]int{{320, 176}, {352, 640}} {
		s.restart(fmt.Sprintf("-vf scale=%d:%d,setsar=1 -f mpegts %s", size[0], size[1], url))
		eventually(t, fmt.Sprint("the top layer is ", size), func() bool {
			for _, f := range r.got()[media.MaxLayers-1] {
				if h := f.Data; f.Keyframe && size == [2]int{int(h[6]) | int(h[7])<<8, int(h[8]) | int(h[9])<<8} { // RFC 6386 §9.1
					return true
				}
			}
			return false
		})
	}
}

// ffmpeg's long probe waits for the sound as well as for the keyframe.
func TestSoundThatNeverComesDoesNotDelayAJoinOverAConnection(t *testing.T) {
	joinWithNoSound(t, "mpegts")
}

func TestSoundThatNeverComesDoesNotDelayAJoinOfMPEG2(t *testing.T) {
	joinWithNoSound(t, "mpegts -c:v mpeg2video")
}

func joinWithNoSound(t *testing.T, format string) {
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i testsrc2=size=320x180:duration=9 -f lavfi -i sine=duration=9 -c:v libx264 -preset ultrafast -g 200
		-bsf:v noise=amount=0:drop=eq(n\,0) -c:a aac -bsf:a noise=amount=0:drop=1 -f `+format+" -")...).Output())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write(video)
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	d, err := open(ctx, source.Source{Name: server.URL})
	if err != nil {
		t.Fatal("no picture, though its keyframe has come: ", err)
	}
	d.End(nil)
}

// Its first keyframe comes after 3 s, and it ends before a long probe would.
func TestSoundThatNeverComesDoesNotDelayAJoinOverUDP(t *testing.T) {
	t.Parallel()
	url := "udp://" + freeAddress()
	ctx, stop := context.WithCancel(t.Context())
	background(t, func(life context.Context) {
		defer stop()
		exec.CommandContext(life, "ffmpeg", strings.Fields(`-re -f lavfi -i testsrc2=size=320x180[out0];sine[out1] -t 15 -c:v libx264 -preset ultrafast -tune zerolatency -g 25
			-bsf:v noise=amount=0:drop=key*lt(n\,75) -c:a aac -bsf:a noise=amount=0:drop=1 -max_interleave_delta 1 -flush_packets 1 -f mpegts `+url)...).Run()
	})
	d, err := open(ctx, source.Source{Name: url})
	if err != nil {
		t.Fatal("no picture, though its keyframes have come: ", err)
	}
	d.End(nil)
}

// Each encoder is made to take 300 ms to start, as on a slow machine.
func TestAChangeOfSizeDoesNotStopThePicture(t *testing.T) {
	if testkit.KnownBug(t, `the picture stopped for`) {
		return
	}
	const start = 300 * time.Millisecond
	var video []byte
	for i, size := range []string{"320x176", "480x272"} {
		video = append(video, testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(
			"-f lavfi -i testsrc2=duration=4:size=%s -c:v libx264 -preset ultrafast -output_ts_offset %d -f mpegts -", size, 4*i))...).Output())...)
	}
	file := filepath.Join(t.TempDir(), "flight.ts")
	os.WriteFile(file, video, 0o600)
	r := prepare(t, source.Source{Name: file}, client.VP8)
	r.Options = func(bitrate units.Bitrate) string {
		time.Sleep(start)
		return encode.OwnOptions(client.VP8, bitrate, 25)
	}
	r.start(func(client.Frame) {})
	for n := 1; ; n++ {
		eventually(t, "the next frame comes", func() bool { return len(r.got()[0]) > n })
		if frames := r.got()[0]; frames[n].Keyframe && !bytes.Equal(frames[n].Data[6:10], frames[0].Data[6:10]) { // RFC 6386 §9.1
			if gap := frames[n].at.Sub(frames[n-1].at); gap >= start {
				t.Error("the picture stopped for", gap)
			}
			return
		}
	}
}
