package source

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// A film is cut at its keyframes into parts, and a flight is some parts in a row.
const partFrames, filmParts, frameStep = 10, 10, 40 * time.Millisecond

// heldRecorder keeps each unit. At one of them it stands still until its sender has gone, as a receiver does that is paused.
type heldRecorder struct {
	mu      sync.Mutex
	units   []ingest.Unit
	pauseAt int
	gone    chan struct{}
}

func (r *heldRecorder) Unit(_ ID, u ingest.Unit) {
	r.mu.Lock()
	r.units = append(r.units, u)
	pauses, gone := len(r.units) == r.pauseAt, r.gone
	r.mu.Unlock()
	if pauses {
		select {
		case <-gone:
		case <-time.After(time.Second): // some senders wait for an answer as they go
		}
	}
}

func (*heldRecorder) Picture(Picture) {}

func (r *heldRecorder) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.units)
}

// flier returns a source, and what sends it one flight, given as its parts in MPEG-TS. That returns once it has all left the sender.
type flier func(t *testing.T) (Source, func(parts [][]byte))

func byFFmpeg(url, options string) flier {
	return func(t *testing.T) (Source, func([][]byte)) {
		name := fmt.Sprintf(url, freeAddress())
		s := Source{Name: name, Listen: true}
		if strings.HasPrefix(name, "tcp") {
			s = Source{Name: name + "?listen"}
		}
		return s, func(parts [][]byte) {
			eventually(t, "the flight is taken", func() bool {
				sender := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-i - -c copy "+options+" "+name)...)
				sender.Stdin = bytes.NewReader(slices.Concat(parts...))
				return sender.Run() == nil
			})
		}
	}
}

func bySRT(t *testing.T) (Source, func([][]byte)) {
	address := freeAddress()
	return Source{Name: "srt://" + address, Listen: true}, func(parts [][]byte) {
		var drone srt.Conn
		eventually(t, "the flight is taken", func() bool {
			var err error
			drone, err = srt.Dial("srt", address, testkit.Must(ingest.SRTConfig("?latency=1500000")))
			return err == nil
		})
		defer drone.Close()
		var sent uint64
		for datagram := range slices.Chunk(slices.Concat(parts...), 7*188) {
			drone.Write(datagram)
			sent++
		}
		eventually(t, "all is acknowledged", func() bool {
			var stats srt.Statistics
			drone.Stats(&stats)
			return stats.Accumulated.PktSentUnique == sent && stats.Instantaneous.PktSendBuf == 0
		})
	}
}

// byHLS has each flight's finished playlist take the last one's place, under the same names.
func byHLS(t *testing.T) (Source, func([][]byte)) {
	var flight atomic.Pointer[[][]byte]
	flight.Store(new([][]byte))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		parts, n := *flight.Load(), 0
		if _, err := fmt.Sscanf(r.URL.Path, "/%d.ts", &n); err == nil && n < len(parts) {
			w.Write(parts[n])
			return
		} else if err == nil || len(parts) == 0 {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		io.WriteString(w, "#EXTM3U\n")
		for n := range parts {
			fmt.Fprintf(w, "#EXTINF:0.4,\n%d.ts\n", n)
		}
		io.WriteString(w, "#EXT-X-ENDLIST\n")
	}))
	t.Cleanup(server.Close)
	return Source{Name: server.URL + "/live.m3u8"}, func(parts [][]byte) { flight.Store(&parts) }
}

func TestEveryFrameThatArrivesIsGivenToTheRecorderOnceAndInStepWhateverBringsIt(t *testing.T) {
	t.Parallel()
	list := encodeTo(t, "film.m3u8", "-s 96x64 -r 25 -c:v libx264 -preset ultrafast -g 10 -hls_time 0.4 -hls_list_size 0")
	var parts [][]byte
	for n := range filmParts {
		parts = append(parts, testkit.Must(os.ReadFile(fmt.Sprint(strings.TrimSuffix(list, ".m3u8"), n, ".ts"))))
	}
	var film []uint32
	whole := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(slices.Concat(parts...)))))
	for u, err := whole.Read(); err == nil; u, err = whole.Read() {
		film = append(film, sumOfSlice(u))
	}
	for kind, begin := range map[string]flier{
		"RTMP": byFFmpeg("rtmp://%s/live/key", "-f flv"), "RTSP": byFFmpeg("rtsp://%s/live", "-f rtsp -rtsp_transport tcp"),
		"RTSP by UDP": byFFmpeg("rtsp://%s/live", "-f rtsp"), "TCP": byFFmpeg("tcp://%s", "-f mpegts"), "SRT": bySRT, "HLS": byHLS,
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(kind, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				units, starts := flyAll(t, begin, parts, rand.New(rand.NewPCG(seed, uint64(len(kind)))))
				if len(units) != len(film) {
					t.Fatalf("it is given %d frames for %d", len(units), len(film))
				}
				for n, u := range units {
					inStep := slices.Contains(starts, n) || u.PTS-units[n-1].PTS == frameStep && !u.Lost
					if sumOfSlice(u) != film[n] || !inStep {
						t.Fatalf("frame %d is another, follows a loss (%v), or is stamped %v", n, u.Lost, u.PTS)
					}
				}
			})
		}
	}
}

func sumOfSlice(u ingest.Unit) uint32 {
	return crc32.ChecksumIEEE(u.Data[bytes.LastIndex(u.Data, []byte{0, 0, 1}):])
}

// flyAll sends a film as flights of random lengths, with a pause of the receiver in each. It returns what was recorded, and where each flight began.
func flyAll(t *testing.T, begin flier, parts [][]byte, random *rand.Rand) (units []ingest.Unit, starts []int) {
	source, fly := begin(t)
	recorder := new(heldRecorder)
	life, stop := context.WithCancel(t.Context())
	line := NewLine(life, source, Options{Recorder: recorder, Lost: func(why error) { t.Errorf("it tells of a loss: %v", why) }})
	var taking sync.WaitGroup
	defer taking.Wait()
	defer stop()
	taking.Go(func() {
		for ; life.Err() == nil; time.Sleep(frameStep) {
			if _, err := line.Next(life); err == nil {
				<-line.present.ended
				line.Review(io.EOF, true)
			}
		}
	})
	for first, length := 0, 0; first < len(parts); first += length {
		length = min(2+random.IntN(4), len(parts)-first)
		starts = append(starts, first*partFrames)
		recorder.mu.Lock()
		recorder.pauseAt, recorder.gone = first*partFrames+1+random.IntN(length*partFrames), make(chan struct{})
		recorder.mu.Unlock()
		fly(parts[first:][:length])
		close(recorder.gone)
		eventually(t, fmt.Sprint("the flight from part ", first, " is recorded"), func() bool { return recorder.count() >= (first+length)*partFrames })
	}
	recorder.mu.Lock()
	defer recorder.mu.Unlock()
	return recorder.units, starts
}
