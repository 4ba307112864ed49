package camera

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// declareReordering makes x264's SPS say that 12 pictures may be reordered, as that of an
// encoder which leaves the figure at its buffer's size does. It keeps its length.
func declareReordering(sps []byte) {
	var bits string
	for _, b := range sps {
		bits += fmt.Sprintf("%08b", b)
	}
	// It ends: the two longest motion vectors, 0 reordered, 1 buffered, and the stop bit.
	const is = "010" + "1" + "0001101" + "0001101" + "1"
	head, ok := strings.CutSuffix(strings.TrimRight(bits, "0"), "1"+"010"+"1")
	if !ok {
		panic(bits)
	}
	bits = head[:len(head)-14] + is + strings.Repeat("0", 8)
	for i := range sps {
		fmt.Sscanf(bits[8*i:8*i+8], "%b", &sps[i])
	}
}

// ffmpeg's decoder holds back as many pictures as the SPS says may be reordered, whether or not any is.
func TestPicturesThatOurDecoderHoldsBackAreCounted(t *testing.T) {
	agent := freeAddress()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", agent)
			if err != nil {
				near.Close()
				continue
			}
			go io.Copy(near, far)
			go func() {
				defer far.Close()
				for buffer := make([]byte, 1<<16); ; {
					n, err := near.Read(buffer)
					if err != nil {
						return
					}
					if at := bytes.Index(buffer[:n], []byte{0xff, 0xe1, 0}); at >= 0 && at+4 < n && buffer[at+4] == 0x67 { // in the avcC
						declareReordering(buffer[at+4:][:binary.BigEndian.Uint16(buffer[at+2:])])
					}
					far.Write(buffer[:n])
				}
			}()
		}
	}()
	i := inspect(t, source.Source{Name: "rtmp://" + agent + "/live/drone", Listen: true}, newDrone(), "-f flv rtmp://"+listener.Addr().String()+"/live/drone")
	i.awaitDarkness("-tune zerolatency")
	eventually(t, "all twelve are counted, and no more", func() bool { return i.delay().Reordering.Round(frameTime) == 12*frameTime })
}

// awaitDarkness waits until the source is blamed, and fails if anything is shown before that.
func (i *inspection) awaitDarkness(remedy string) {
	i.Helper()
	eventually(i, "the source is late, or shown", func() bool { return i.delay().Late() || len(i.frames()) > 0 })
	if len(i.frames()) == 0 {
		i.awaitBlame(remedy)
	}
	if len(i.frames()) > 0 {
		i.judge()
		i.Fatal("pictures were shown that are past the deadline")
	}
}

// The stream's first packet says how many pictures x264 holds back, and the agent reads it.
func TestWhatX264SaysThatItHoldsBackIsCounted(t *testing.T) {
	const medium = "-preset medium -tune film -threads 4 -bf 0 -f flv -tcp_nodelay 1 "
	t.Run("so the source is late", func(t *testing.T) {
		t.Parallel()
		url := "rtmp://" + freeAddress() + "/live/drone"
		inspect(t, source.Source{Name: url, Listen: true}, newDrone(), medium+url).awaitDarkness("-tune zerolatency")
	})
	t.Run("unless it is said to be a recording", func(t *testing.T) {
		t.Parallel()
		url := "rtmp://" + freeAddress() + "/live/drone"
		i := inspect(t, source.Source{Name: url, Listen: true, Recorded: true}, newDrone(), medium+url)
		eventually(t, "the viewer has a picture", func() bool { return len(i.frames()) > 0 })
	})
}

func TestX264HoldsMoreThanItsSettingsName(t *testing.T) {
	for _, tc := range []struct {
		rule, options string
		want          int
	}{
		{"tuned for no latency it holds nothing", "-tune zerolatency -threads 2", 0},
		{"on one core too", "-tune zerolatency -threads 1", 0},
		{"otherwise one, to learn its length", "-preset ultrafast -bf 3 -threads 1", 1},
		{"and with threads, a queue for its lookahead", "-preset veryfast -threads 4", 15},
	} {
		for _, container := range []string{"flv", "ts"} {
			file := filepath.Join(t.TempDir(), "flight."+container)
			testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=0.2 -c:v libx264 "+tc.options+" "+file)...).Output())
			d := testkit.Must(open(t.Context(), pipeOf(t, file)))
			eventually(t, "the first packet is read", func() bool { return d.Opening.Load() != nil })
			if got := d.Opening.Load(); got.Held != tc.want || !got.Said || got.SPS == "" {
				t.Errorf("%s, in %s: got %+v", tc.rule, container, got)
			}
			d.End(nil)
		}
	}
}

func TestASourceCannotBeDeclaredYoungerThanItIs(t *testing.T) {
	if _, err := New(Config{Source: source.Source{Name: "test", Delay: -5 * time.Second}}); err == nil || !strings.Contains(err.Error(), "--source-delay") {
		t.Errorf("got %v", err)
	}
}
