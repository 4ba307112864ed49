package camera

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// tally is a Recorder and a LayerRecorder that only takes notes.
type tally struct {
	mu     sync.Mutex
	units  []source.ID
	frames []Reencoded
	losses atomic.Int32
}

func (k *tally) Unit(id source.ID, _ ingest.Unit) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.units = append(k.units, id)
}

// unitsAsFrames keeps a source's own video where a tally keeps what is encoded again, for the tests of sources that may give either.
type unitsAsFrames struct{ *tally }

func (k unitsAsFrames) Unit(id source.ID, u ingest.Unit) {
	k.Frame(Reencoded{Unit: u, Connection: id.Connection})
}

func (k *tally) Lost(error) { k.losses.Add(1) }

func (*tally) Picture(source.Picture) {}

func (k *tally) Frame(f Reencoded) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.frames = append(k.frames, f)
}

func (k *tally) got() ([]source.ID, []Reencoded) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.units, k.frames
}

func (k *tally) byConnection() []source.ID {
	units, _ := k.got()
	return slices.SortedStableFunc(slices.Values(units), func(a, b source.ID) int { return a.Connection - b.Connection })
}

// playWithFault writes pictures at their pace. It calls fault once the camera shows them, and ends when it has done so again.
func playWithFault(t *testing.T, r *running, w io.Writer, pictures [][]byte, fault func()) (sent int) {
	const enough = 10
	began, shown := time.Now(), 0
	for n, picture := range pictures {
		time.Sleep(time.Until(began.Add(time.Duration(n) * time.Second / 30)))
		if _, err := w.Write(picture); err != nil {
			t.Fatalf("the source was hung up on: %v", err)
		}
		if got := len(r.got()[0]); shown == 0 && got >= enough {
			fault()
			shown = len(r.got()[0])
		} else if shown > 0 && got >= shown+enough {
			return n + 1
		}
	}
	t.Fatal("the live picture did not come")
	return 0
}

func TestNeitherAStallNorTheDecodersEndCostsARecordingAnyUnit(t *testing.T) {
	pictures := pictureByPicture(t, 40)
	for n, tc := range []struct {
		name   string
		signal syscall.Signal
	}{{"the link stalls", 0}, {"the decoder is killed", syscall.SIGKILL}, {"the decoder hangs", syscall.SIGSTOP}} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			address, kept := freeAddress(), new(tally)
			r := prepare(t, source.Source{Name: "tcp://" + address + "?listen"}, client.H264)
			r.Ladder = encode.Ladder{{Lines: 901 + n, Bitrate: encode.LeastBitrate}} // by which its decoder is known
			r.Recorder, r.Wanted = kept, func(layer int) bool { return layer == 0 }
			r.start(func(client.Frame) {})
			var link net.Conn
			eventually(t, "it listens", func() bool { link, _ = net.Dial("tcp", address); return link != nil })
			defer link.Close()
			sent := playWithFault(t, r, link, pictures, func() {
				if tc.signal == 0 {
					time.Sleep(source.SourcePatience + time.Second)
					return
				}
				pid := testkit.Must(exec.Command("pgrep", "-P", strconv.Itoa(os.Getpid()), "-f", fmt.Sprintf(",%d.*autoscale", 901+n)).Output())
				syscall.Kill(testkit.Must(strconv.Atoi(strings.TrimSpace(string(pid)))), tc.signal)
			})
			eventually(t, "every unit is recorded", func() bool { units, _ := kept.got(); return len(units) == sent })
		})
	}
}

// inDatagrams writes MPEG-TS as a sender over UDP does.
type inDatagrams struct{ net.Conn }

func (w inDatagrams) Write(stream []byte) (int, error) {
	for datagram := range slices.Chunk(stream, 7*tsLength) {
		if _, err := w.Conn.Write(datagram); err != nil {
			return 0, err
		}
	}
	return len(stream), nil
}

func TestASilenceOverUDPCostsARecordingNoUnit(t *testing.T) {
	t.Parallel()
	address, kept, pictures := freeAddress(), new(tally), pictureByPicture(t, 40)
	r := prepare(t, source.Source{Name: "udp://" + address}, client.H264)
	r.Ladder, r.Recorder = ladder[:1], kept
	r.start(func(client.Frame) {})
	link := testkit.Must(net.Dial("udp", address))
	defer link.Close()
	eventually(t, "it listens", func() bool {
		link.Write(nil)
		link.SetReadDeadline(time.Now().Add(time.Second))
		_, err := link.Read(make([]byte, 1))
		return os.IsTimeout(err) // and not refused
	})
	sent := playWithFault(t, r, inDatagrams{link}, pictures, func() { time.Sleep(source.SourcePatience + time.Second) })
	eventually(t, "every unit is recorded", func() bool { units, _ := kept.got(); return len(units) == sent })
	if units, _ := kept.got(); units[0].Connection != units[sent-1].Connection {
		t.Error("what follows the silence passes for a new connection, which is recorded only from its first keyframe")
	}
}

func TestLatePicturesOfAPipeAreRecordedAndNotSent(t *testing.T) {
	t.Parallel()
	pipe, kept, pictures := filepath.Join(t.TempDir(), "pipe"), new(tally), picturesOf(t, 40, "mpeg2video")
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	r := prepare(t, source.Source{Name: pipe}, client.H264)
	r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], kept, kept
	r.start(func(client.Frame) {})
	writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
	defer writer.Close()
	written := playWithFault(t, r, writer, pictures, func() { time.Sleep(2 * time.Second) })
	eventually(t, "the first pictures are recorded too", func() bool { _, frames := kept.got(); return len(frames) > written-decode.LeastSteps })
	_, recorded := kept.got()
	for n := 1; n < len(recorded); n++ {
		if step := recorded[n].PTS - recorded[n-1].PTS; step > time.Second {
			t.Errorf("the recording lacks %v", step)
		}
	}
	sent, resumed := r.got()[0], false
	for n := 1; n < len(sent); n++ {
		resumed = resumed || sent[n].Captured.Sub(sent[n-1].Captured) > time.Second
	}
	if bandsOf(t, sent); !resumed {
		t.Error("viewers were sent the late pictures")
	}
	if lacksAReference(sent) {
		t.Error("what viewers were sent is built on pictures that they lack")
	}
}

// lacksAReference goes by the frame numbers of H.264 alone.
func lacksAReference(frames []encoded) bool {
	var c verify.Continuity
	for n, f := range frames {
		stamp := time.Duration(n) * frameTime
		if c.Garbled(ingest.Unit{Codec: ingest.H264, Data: f.Data, Key: f.Keyframe, PTS: stamp, DTS: stamp}) {
			return true
		}
	}
	return false
}

func TestASourcesOwnVideoIsNotAlsoEncodedAgainWhenItReconnects(t *testing.T) {
	t.Parallel()
	address, kept, pictures := freeAddress(), new(tally), pictureByPicture(t, 40)
	r := prepare(t, source.Source{Name: "tcp://" + address + "?listen"}, client.H264)
	r.Ladder, r.Recorder, r.LayerRecorder = ladder[:1], kept, kept
	r.start(func(client.Frame) {})
	sent := 0
	for range 2 {
		var link net.Conn
		eventually(t, "it listens", func() bool { link, _ = net.Dial("tcp", address); return link != nil })
		sent += playWithFault(t, r, link, pictures, func() {})
		link.Close()
	}
	eventually(t, "every unit is recorded", func() bool { units, _ := kept.got(); return len(units) == sent })
	if _, frames := kept.got(); len(frames) > 0 {
		t.Errorf("%d pictures are recorded twice", len(frames))
	}
}

func TestWhatAStalledServerHadQueuedIsRecordedThoughAnotherCallHasTakenOver(t *testing.T) {
	t.Parallel()
	pictures, kept, server := pictureByPicture(t, 60), new(tally), testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	r := prepare(t, source.Source{Name: "tcp://" + server.Addr().String()}, client.H264)
	r.Ladder, r.Recorder = ladder[:1], kept
	r.start(func(client.Frame) {})
	began := time.Now()
	var second atomic.Int64 // the last picture that it has sent
	serve := func(before func(n int) (stalled bool)) (from int) {
		link := testkit.Must(server.Accept())
		from = int(time.Since(began)/frameTime+15) / 15 * 15
		background(t, func(ctx context.Context) {
			defer link.Close()
			for n := from; n < len(pictures) && ctx.Err() == nil; time.Sleep(time.Millisecond) {
				if time.Since(began) > time.Duration(n)*frameTime && !before(n) {
					link.Write(pictures[n])
					n++
				}
			}
		})
		return from
	}
	var goesOnAt atomic.Int64
	goesOnAt.Store(math.MaxInt64)
	serve(func(int) bool { return len(r.got()[0]) > 0 && second.Load() < goesOnAt.Load() })
	from := serve(func(n int) bool { second.Store(int64(n)); return false })
	goesOnAt.Store(int64(from + 30))
	var units []source.ID
	eventually(t, "the first call has brought all before the second's", func() bool {
		units = kept.byConnection()
		next := slices.IndexFunc(units, func(id source.ID) bool { return id.Connection > 1 })
		return next > 0 && units[next].Ticks-units[next-1].Ticks <= container.TicksPerSecond/30
	})
	for n := 1; n < len(units); n++ {
		if step := units[n].Ticks - units[n-1].Ticks; step > container.TicksPerSecond/30 {
			t.Errorf("%d pictures are missing", step*30/container.TicksPerSecond-1)
		}
	}
}
