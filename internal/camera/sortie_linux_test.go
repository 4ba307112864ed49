package camera

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// Each picture of a numbered film has its number in eight stripes.
const numberedFrames = 240

func numberedFilm(t *testing.T, options string) []byte {
	const numbered = `-f lavfi -i color=s=64x64:r=30,geq=lum=40+160*mod(floor(N/2^floor(Y/8))\,2):cb=128:cr=128 `
	return testkit.Must(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(fmt.Sprintf("%s %s -threads 1 -q:v 2 -t %d -", numbered, options, numberedFrames/30))...).Output())
}

func recordedNumbers(t *testing.T, frames []Reencoded) (numbers []int) {
	var stream bytes.Buffer
	for _, f := range frames {
		stream.Write(f.Data)
	}
	if len(frames) == 0 {
		return nil
	}
	child := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-f "+string(frames[0].Codec)+" -i - -fps_mode passthrough -pix_fmt yuv420p -f rawvideo -")...)
	child.Stdin = &stream
	pictures, _ := child.Output()
	for p := range slices.Chunk(pictures, 64*64*3/2) {
		n := 0
		for bit := range 8 {
			n |= int(p[(8*bit+4)*64+32]>>7) << bit
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// carriersOf each return a source's name, and what waits for the agent to take it.
var carriersOf = map[string]func(*testing.T) (source.Source, func() io.Writer){
	"a pipe": func(t *testing.T) (source.Source, func() io.Writer) {
		pipe := filepath.Join(t.TempDir(), "pipe")
		testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
		return source.Source{Name: pipe}, func() io.Writer { return closedLater(t, testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))) }
	},
	"a socket": func(t *testing.T) (source.Source, func() io.Writer) {
		folder := testkit.Must(os.MkdirTemp("", "")) // a test's own has too long a name
		t.Cleanup(func() { os.RemoveAll(folder) })
		socket := closedLater(t, testkit.Must(net.Listen("unix", filepath.Join(folder, "s"))))
		return source.Source{Name: socket.Addr().String()}, func() io.Writer { return closedLater(t, testkit.Must(socket.Accept())) }
	},
	"a playlist": func(t *testing.T) (source.Source, func() io.Writer) {
		segment, written := io.Pipe()
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/0.ts" {
				io.Copy(flushed{w}, segment)
			} else {
				io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:8\n#EXTINF:8,\n0.ts\n")
			}
		}))
		t.Cleanup(server.Close)
		return source.Source{Name: server.URL + "/list.m3u8"}, func() io.Writer { return closedLater(t, written) }
	},
	"a URL that ffmpeg opens": func(t *testing.T) (source.Source, func() io.Writer) {
		server := closedLater(t, testkit.Must(net.Listen("tcp", "127.0.0.1:0")))
		return source.Source{Name: "gopher://" + server.Addr().String() + "/9/video", Delay: time.Millisecond}, func() io.Writer { return closedLater(t, testkit.Must(server.Accept())) }
	},
	"HTTP":  func(t *testing.T) (source.Source, func() io.Writer) { return webCamera(t, httptest.NewServer) },
	"HTTPS": func(t *testing.T) (source.Source, func() io.Writer) { return webCamera(t, httptest.NewTLSServer) },
}

func closedLater[C io.Closer](t *testing.T, c C) C {
	t.Cleanup(func() { c.Close() })
	return c
}

type flushed struct{ http.ResponseWriter }

func (w flushed) Write(p []byte) (int, error) {
	defer w.ResponseWriter.(http.Flusher).Flush()
	return w.ResponseWriter.Write(p)
}

func webCamera(t *testing.T, serve func(http.Handler) *httptest.Server) (source.Source, func() io.Writer) {
	calls := make(chan io.Writer, 10)
	server := serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls <- flushed{w}
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	src := source.Source{Name: server.URL}
	if server.TLS != nil {
		src.Pins = testPin()
	}
	return src, func() io.Writer { return <-calls }
}

// spooledLines gives each of these tests a ladder by which its decoder is known.
var spooledLines atomic.Int32

// sortie is a recorded camera whose source the test writes.
type sortie struct {
	*tally
	io.Writer
	lines int
	stop  func() error
}

func beginSortie(t *testing.T, carrier string) sortie {
	src, connect := carriersOf[carrier](t)
	return sortieOf(t, src, connect)
}

func sortieOf(t *testing.T, src source.Source, connect func() io.Writer) sortie {
	r, f := prepare(t, src, client.H264), sortie{tally: new(tally), lines: 500 + int(spooledLines.Add(1))%100}
	r.Ladder = encode.Ladder{{Lines: f.lines, Bitrate: 20 * encode.LeastBitrate}}
	r.Recorder, r.LayerRecorder, r.Wanted = f.tally, f.tally, func(int) bool { return false }
	r.Recorder = unitsAsFrames{f.tally}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	background(t, func(context.Context) { ended <- r.Run(ctx, func(client.Frame) {}) })
	f.Writer, f.stop = connect(), func() error { stop(); return <-ended }
	return f
}

// awaitDecoded returns the decoder's process once that has waited for more for a while.
func (f sortie) awaitDecoded(t *testing.T) (pid int) {
	idle := 0
	eventually(t, "the decoder waits", func() bool {
		if idle++; pid == 0 || !ffmpeg.AllAsleep(pid) || syscall.Kill(pid, 0) != nil {
			idle, pid = 0, decoderOf(f.lines)
		}
		time.Sleep(20 * time.Millisecond)
		return idle == 5
	})
	return pid
}

func (f sortie) wantEveryNumber(t *testing.T) {
	t.Helper()
	if err := f.stop(); err != nil || f.losses.Load() > 0 {
		t.Errorf("it ends with %v, and is told of %d losses", err, f.losses.Load())
	}
	_, frames := f.got()
	numbers := recordedNumbers(t, frames)
	for n := range max(len(numbers), numberedFrames) {
		if n >= len(numbers) || numbers[n] != n {
			t.Fatalf("%d of %d pictures are recorded, and from %d on they are %v", len(numbers), numberedFrames, n, numbers[n:])
		}
	}
	for n, frame := range frames[1:] {
		if !frame.NoDTS { // the source's own video is in the order of decoding
			frame.PTS, frames[n].PTS = frame.DTS, frames[n].DTS
		}
		if frame.PTS <= frames[n].PTS || frame.Damaged || !frame.NoDTS && frame.Lost || frame.Connection != frames[0].Connection {
			t.Fatalf("frame %d is %v after the last, on connection %d, and is damaged: %v", n+1, frame.PTS-frames[n].PTS, frame.Connection, frame.Damaged)
		}
	}
}

// The source then falls silent, with its last pictures inside the decoder, and the agent is stopped.
func TestNeitherADeadDecoderNorAStopCostsAReencodedSourceAPicture(t *testing.T) {
	for _, tc := range []struct{ carrier, options string }{
		{"a pipe", "-g 15 -c:v libx264 -preset ultrafast -f h264"},
		{"a pipe", "-g 15 -c:v libx264 -f h264"},
		{"a pipe", "-g 15 -c:v libx265 -preset ultrafast -f hevc"},
		{"a pipe", "-g 15 -bf 2 -f mpeg2video"},
		{"a pipe", "-g 15 -f m4v"},
		{"a pipe", "-f mjpeg"},
		{"a pipe", "-f yuv4mpegpipe"},
		{"a pipe", "-g 15 -c:v libvpx -f ivf"},
		{"a pipe", "-f lavfi -i sine -g 15 -c:v mpeg4 -f avi"},
		{"a pipe", "-f lavfi -i sine -g 15 -f flv"},
		{"a pipe", "-g 15 -c:v libx264 -movflags frag_keyframe+empty_moov -f mp4"},
		{"a pipe", "-g 15 -c:v libx264 -frag_duration 300000 -movflags empty_moov+default_base_moof -f mp4"},
		{"a pipe", "-g 15 -c:v libx264 -f matroska"},
		{"a pipe", "-c:v rawvideo -f nut"},
		{"a pipe", "-c:v ffv1 -f matroska"},
		{"a pipe", "-g 15 -bf 2 -c:v mpeg2video -f vob"},
		{"a pipe", "-g 15 -c:v libx264 -f avi"},
		{"a socket", "-g 15 -f mpegts"},
		{"HTTP", "-f mpjpeg"},
		{"HTTP", "-g 15 -c:v libx264 -f flv"},
		{"HTTPS", "-g 15 -c:v libx264 -f mpegts"},
		{"HTTPS", "-g 15 -c:v libx264 -f matroska"},
		{"a URL that ffmpeg opens", "-g 15 -c:v libx264 -f mpegts"},
		{"a URL that ffmpeg opens", "-g 15 -c:v libx264 -f flv"},
	} {
		t.Run(tc.carrier+" of "+tc.options[strings.LastIndex(tc.options, " ")+1:], func(t *testing.T) {
			t.Parallel()
			film, f := numberedFilm(t, tc.options), beginSortie(t, tc.carrier)
			for n, part := range slices.Collect(slices.Chunk(film, len(film)/3+1)) {
				if n > 0 {
					syscall.Kill(f.awaitDecoded(t), syscall.SIGKILL)
				}
				testkit.Must(f.Write(part))
			}
			f.wantEveryNumber(t)
		})
	}
}

func TestTheLastPicturesOfASilentSourceAreRecordedAtAStop(t *testing.T) {
	for carrier, options := range map[string]string{"a pipe": "-c:v libx264 -f h264", "HTTP": "-c:v libx264 -f mpegts"} {
		t.Run(carrier, func(t *testing.T) {
			t.Parallel()
			film, f := numberedFilm(t, options), beginSortie(t, carrier)
			testkit.Must(f.Write(film))
			f.awaitDecoded(t)
			f.wantEveryNumber(t)
		})
	}
}

func TestAStillSceneHasEachPictureOnceThoughItsDecoderIsEnded(t *testing.T) {
	t.Parallel()
	film, f := numberedFilm(t, "-vf drawbox=t=fill -f mpjpeg"), beginSortie(t, "HTTP")
	testkit.Must(f.Write(film[:len(film)/2]))
	syscall.Kill(f.awaitDecoded(t), syscall.SIGTERM)
	testkit.Must(f.Write(film[len(film)/2:]))
	err := f.stop()
	if _, frames := f.got(); err != nil || len(frames) != numberedFrames || f.losses.Load() > 0 {
		t.Errorf("%d of %d are recorded, with %d losses: %v", len(frames), numberedFrames, f.losses.Load(), err)
	}
}

func TestAnEncoderThatBeginsAgainOnOneConnectionIsRecordedFromItsStart(t *testing.T) {
	for carrier, format := range map[string]string{"a pipe": "mpjpeg", "a socket": "nut", "HTTP": "flv"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			film, f := numberedFilm(t, "-f "+format), beginSortie(t, carrier)
			testkit.Must(f.Write(film))
			f.awaitDecoded(t)
			time.Sleep(time.Second)
			testkit.Must(f.Write(film))
			f.awaitDecoded(t)
			err := f.stop()
			_, frames := f.got()
			if err != nil || len(frames) != 2*numberedFrames {
				t.Fatalf("%d of %d are recorded: %v", len(frames), 2*numberedFrames, err)
			}
			// JPEGs have neither a header nor timestamps that could begin again, so they only pause.
			before, after := frames[numberedFrames-1], frames[numberedFrames]
			if paused := format == "mpjpeg" && after.Arrived.Add(-after.Held).Sub(before.Arrived.Add(-before.Held)) >= time.Second && after.Key; !paused && after.Connection == before.Connection {
				t.Error("all are recorded as one connection, with no pause")
			}
		})
	}
}

func TestTheLastPicturesOfASilentPlaylistAreRecordedAtAStop(t *testing.T) {
	t.Parallel()
	stopInSilence(t, "a playlist", func(segment io.Closer) { segment.Close() })
}

func TestTheLastPicturesOfASilentURLThatFFmpegOpensAreRecordedAtAStop(t *testing.T) {
	t.Parallel()
	stopInSilence(t, "a URL that ffmpeg opens", func(io.Closer) {})
}

func TestAURLThatSendsOnlyPaddingIsRecordedToItsEndAtAStop(t *testing.T) {
	t.Parallel()
	stopInSilence(t, "a URL that ffmpeg opens", func(link io.Closer) {
		background(t, func(ctx context.Context) {
			for padding := append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, tsLength-4)...); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				link.(io.Writer).Write(padding)
			}
		})
	})
}

func stopInSilence(t *testing.T, carrier string, written func(io.Closer)) {
	film, f := numberedFilm(t, "-c:v libx264 -bf 0 -muxrate 1M -f mpegts"), beginSortie(t, carrier)
	for part := range slices.Chunk(film, len(film)/8+1) {
		testkit.Must(f.Write(part))
		if _, frames := f.got(); len(frames) == 0 { // none is, until they have come for half a second
			f.awaitDecoded(t)
			time.Sleep(600 * time.Millisecond)
		}
	}
	written(f.Writer.(io.Closer))
	eventually(t, "all but its last pictures are recorded", func() bool { _, frames := f.got(); return len(frames) >= numberedFrames-2 })
	f.wantEveryNumber(t)
}

func TestARISTSourceOutlivesItsDecoder(t *testing.T) {
	t.Parallel()
	ristOutlives(t, "", 1, killDecoder)
}

// It runs alone, since nothing tells its receiver from another test's.
func TestARISTSourceOutlivesItsReceiver(t *testing.T) { killRISTReceiver(t, "") }

func TestARISTSourceWithAPasswordOutlivesItsReceiver(t *testing.T) {
	killRISTReceiver(t, "&username=ada&password=hunter2")
}

func killRISTReceiver(t *testing.T, options string) {
	frames := ristOutlives(t, options, 60, func(int) {
		found := testkit.Must(exec.Command("pgrep", "-n", "-P", strconv.Itoa(os.Getpid()), "-f", "graph_file").Output())
		syscall.Kill(testkit.Must(strconv.Atoi(strings.TrimSpace(string(found)))), syscall.SIGKILL)
	})
	for n, f := range frames[1:] {
		if step := f.PTS - frames[n].PTS; (step - frameTime).Abs() > frameTime/4 {
			t.Fatalf("frame %d is %v after the last", n+1, step)
		}
	}
}

// ristOutlives returns the frames from the last before the kill.
func ristOutlives(t *testing.T, options string, first int, kill func(lines int)) []Reencoded {
	needProtocol(t, "rist")
	const lines = 916
	address, kept := freeAddress()+"?aes-type=128&secret=it's:a,[secret]"+options, new(tally)
	r := prepare(t, source.Source{Name: "rist://@" + address}, client.H264)
	r.Ladder = encode.Ladder{{Lines: lines, Bitrate: encode.LeastBitrate}}
	r.Recorder, r.LayerRecorder = unitsAsFrames{kept}, kept
	r.start(func(client.Frame) {})
	background(t, func(ctx context.Context) {
		exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=s=160x96:r=30 -f mpegts rist://"+address)...).Run()
	})
	var before, after []Reencoded
	eventually(t, "it is recorded", func() bool { _, before = kept.got(); return len(before) >= first })
	kill(lines)
	eventually(t, "it goes on", func() bool { _, after = kept.got(); return len(after) > len(before)+60 })
	if after[len(after)-1].Connection != before[0].Connection || kept.losses.Load() > 0 {
		t.Errorf("it has another connection, or is told of %d losses", kept.losses.Load())
	}
	return after[len(before)-1:]
}

func TestABareStreamThatFollowsAContainerEndsItsDecoders(t *testing.T) {
	for first, carrier := range map[string]string{"-f lavfi -i sine -f nut": "a socket", "-f flv": "HTTP", "-c:v libx264 -f flv": "a pipe", "-c:v libx264 -f mpegts": "a pipe"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			films, f := append(numberedFilm(t, first), numberedFilm(t, "-c:v libx264 -preset ultrafast -f h264")...), beginSortie(t, carrier)
			testkit.Must(f.Write(films))
			f.awaitDecoded(t)
			err := f.stop()
			if units, frames := f.got(); err != nil || len(units)+len(frames) != 2*numberedFrames || f.losses.Load() > 0 {
				t.Errorf("%d of %d are recorded, with %d losses: %v", len(units)+len(frames), 2*numberedFrames, f.losses.Load(), err)
			}
		})
	}
}

// remuxerOf returns the ffmpeg that takes the video out of a container that only it knows.
func remuxerOf(t *testing.T) (pid int) {
	eventually(t, "it waits", func() bool {
		found, _ := exec.Command("pgrep", "-n", "-P", strconv.Itoa(os.Getpid()), "-f", "pipe:0 .*-f tee").Output()
		pid, _ = strconv.Atoi(strings.TrimSpace(string(found)))
		return pid > 0
	})
	return pid
}

// It does not run beside others, whose remuxers would look the same.
func TestADeadRemuxerCostsTheRecordingNothing(t *testing.T) {
	for _, options := range []string{"-c:v ffv1 -f matroska", "-g 15 -c:v wmv2 -f asf", "-c:v png -f image2pipe"} {
		t.Run(options, func(t *testing.T) {
			film, f := numberedFilm(t, options), beginSortie(t, "a pipe")
			for n, part := range slices.Collect(slices.Chunk(film, len(film)/3+1)) {
				if n > 0 {
					f.awaitDecoded(t)
					syscall.Kill(remuxerOf(t), syscall.SIGKILL)
				}
				testkit.Must(f.Write(part))
			}
			f.wantEveryNumber(t)
		})
	}
}

func TestADecoderThatHangsCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	film, f := numberedFilm(t, "-g 15 -c:v libx264 -f matroska"), beginSortie(t, "a pipe")
	testkit.Must(f.Write(film[:len(film)/2]))
	hung := f.awaitDecoded(t)
	syscall.Kill(hung, syscall.SIGSTOP)
	testkit.Must(f.Write(film[len(film)/2:]))
	eventually(t, "another goes on", func() bool { return !slices.Contains([]int{0, hung}, decoderOf(f.lines)) })
	f.wantEveryNumber(t)
}

func TestAStreamThatCannotBeReadAfterAContainerIsToldOfAsALoss(t *testing.T) {
	for _, first := range []string{"-f flv", "-c:v libx264 -f matroska", "-c:v mpeg4 -f nut"} {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			f := beginSortie(t, "a pipe")
			testkit.Must(f.Write(numberedFilm(t, first)))
			f.awaitDecoded(t)
			testkit.Must(f.Write(bytes.Repeat([]byte("x"), 200_000)))
			err := f.stop()
			if _, frames := f.got(); err != nil || len(frames) != numberedFrames || f.losses.Load() != 1 {
				t.Errorf("%d of %d are recorded, with %d losses: %v", len(frames), numberedFrames, f.losses.Load(), err)
			}
		})
	}
}

func TestARISTFlightThatBeginsLateHasItsWholeTimeForAFirstPicture(t *testing.T) {
	t.Parallel()
	needProtocol(t, "rist")
	const late = source.ConnectPatience + source.SourcePatience
	place := freeAddress()
	waiting, stop := context.WithTimeout(t.Context(), late+patience)
	defer stop()
	background(t, func(ctx context.Context) {
		time.Sleep(late)
		exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=s=160x96:r=30 -f mpegts rist://"+place)...).Run()
	})
	d, err := open(waiting, source.Source{Name: "rist://@" + place})
	if err != nil {
		t.Fatal("it has no picture:", err)
	}
	d.End(nil)
}

// Its B-frames keep the first picture in the decoder until a second has come.
func TestADecoderThatHangsBeforeItsFirstPictureCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	film, f := numberedFilm(t, "-g 15 -c:v libx264 -f flv"), beginSortie(t, "a pipe")
	const fileHeader, aroundATag = 13, 15
	first := fileHeader
	for range 3 { // the metadata, the parameter sets and a keyframe
		first += aroundATag + int(binary.BigEndian.Uint32(film[first:])&0xffffff)
	}
	testkit.Must(f.Write(film[:first]))
	hung := f.awaitDecoded(t)
	syscall.Kill(hung, syscall.SIGSTOP)
	testkit.Must(f.Write(film[first:]))
	eventually(t, "another goes on", func() bool { return !slices.Contains([]int{0, hung}, decoderOf(f.lines)) })
	f.wantEveryNumber(t)
}

func TestABodyIsReadAsLaxlyAsFFmpegReadsIt(t *testing.T) {
	film := numberedFilm(t, "-g 15 -bf 0 -c:v libx264 -f matroska")
	start, rest := film[:1000], film[1000:]
	for rule, said := range map[string]string{
		"lines with no return": fmt.Sprintf("HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n%x\n%s\n%x\n%s\n0\n\n", len(start), start, len(rest), rest),
		"more than its length": fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s, and more", len(film), film),
		"no length":            fmt.Sprintf("HTTP/1.0 200 OK\r\n\r\n%s", film),
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				conn, _, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				io.WriteString(conn, said)
			}))
			defer server.Close()
			d, err := open(t.Context(), source.Source{Name: server.URL})
			if err != nil {
				t.Fatal(err)
			}
			defer d.End(nil)
			for last := 0; last != numberedFrames; { // a decoder that starts late skips some
				p, err := d.Next()
				if err != nil {
					t.Fatalf("after picture %d: %v", last, err)
				}
				last = p.Unit.Nth
			}
		})
	}
}
