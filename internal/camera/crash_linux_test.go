package camera

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// decoderOf knows it by the lines of its ladder. It returns 0 if there is none.
func decoderOf(lines int) int {
	found, _ := exec.Command("pgrep", "-P", strconv.Itoa(os.Getpid()), "-f", fmt.Sprintf(`min\(ih,if\(gt\(iw,ih\),%d,.*autoscale`, lines)).Output()
	pid, _ := strconv.Atoi(strings.TrimSpace(string(found)))
	return pid
}

func killDecoder(lines int) {
	pid := decoderOf(lines)
	if pid == 0 {
		panic("there is no decoder")
	}
	syscall.Kill(pid, syscall.SIGKILL)
}

// killPipesDecoder returns the recorder of a pipe whose decoder was killed on the way.
func killPipesDecoder(t *testing.T, lines int, pictures [][]byte) (kept *tally, written int) {
	pipe, kept := filepath.Join(t.TempDir(), "pipe"), new(tally)
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	r := prepare(t, source.Source{Name: pipe}, client.H264)
	r.Ladder = encode.Ladder{{Lines: lines, Bitrate: encode.LeastBitrate}} // by which its decoder is known
	r.Recorder, r.LayerRecorder = kept, kept
	r.start(func(client.Frame) {})
	writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
	t.Cleanup(func() { writer.Close() })
	written = playWithFault(t, r, writer, pictures, func() { killDecoder(lines) })
	return kept, written
}

// recordedPattern returns once some of it has been. It is held as a device is.
func recordedPattern(t *testing.T, lines int) (kept *tally, awaitMore func(frames int)) {
	r, kept := prepare(t, source.Source{Name: "test"}, client.H264), new(tally)
	r.Ladder = encode.Ladder{{Lines: lines, Bitrate: encode.LeastBitrate}}
	r.Recorder, r.LayerRecorder, r.Wanted = kept, kept, func(int) bool { return false }
	r.start(func(client.Frame) {})
	awaitMore = func(more int) {
		_, had := kept.got()
		eventually(t, "it is recorded", func() bool { _, frames := kept.got(); return len(frames) >= len(had)+more })
	}
	awaitMore(40)
	return kept, awaitMore
}

// receiverOfPattern returns the newest ffmpeg that holds one.
func receiverOfPattern() int {
	found, _ := exec.Command("pgrep", "-n", "-P", strconv.Itoa(os.Getpid()), "-f", "testsrc2.*-f tee").Output()
	return testkit.Must(strconv.Atoi(strings.TrimSpace(string(found))))
}

// It does not run beside others, whose receivers would look the same.
func TestTheRecorderIsToldOfWhatADeadReceiverOfADeviceCosts(t *testing.T) {
	kept, _ := recordedPattern(t, 91)
	syscall.Kill(receiverOfPattern(), syscall.SIGKILL)
	eventually(t, "the next is recorded", func() bool { _, frames := kept.got(); return frames[len(frames)-1].Connection > 1 })
	if losses := kept.losses.Load(); losses != 1 {
		t.Errorf("it is told of %d losses", losses)
	}
}

func TestADeadDecoderOfADeviceCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	kept, awaitMore := recordedPattern(t, 92)
	for range 2 {
		killDecoder(92)
		awaitMore(40)
	}
	wantEachOnce(t, kept, 0)
}

func TestAnAgentKeepsABareStreamsParameterSetsThroughASilenceAndAKill(t *testing.T) {
	t.Parallel()
	const bare, delimiter, lines = "-threads 1 -c:v libx264 -preset ultrafast -g 5 -aud 1 -f h264", "\x00" + startCode + "\x09", 931
	var pictures [][]byte
	for _, p := range bytes.Split(append(encodedBy(bare), bytes.Repeat(encodedBy(bare+" -bsf:v filter_units=remove_types=7|8"), 100)...), []byte(delimiter))[1:] {
		pictures = append(pictures, append([]byte(delimiter), p...))
	}
	withSets := bytes.Count(encodedBy(bare), []byte(delimiter))
	pictures = slices.Delete(pictures, 5, withSets)
	pipe := filepath.Join(t.TempDir(), "pipe")
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	r := prepare(t, source.Source{Name: pipe}, client.H264)
	r.Ladder = encode.Ladder{{Lines: lines, Bitrate: encode.LeastBitrate}}
	r.start(func(client.Frame) {})
	writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
	defer writer.Close()
	written := playWithFault(t, r, writer, pictures, func() { time.Sleep(source.SourcePatience + time.Second) })
	playWithFault(t, r, writer, pictures[written:], func() { killDecoder(lines) })
}

// wantEachOnce checks that no picture is missing or repeated, but for the last few, which ffmpeg still holds.
func wantEachOnce(t *testing.T, kept *tally, written int) {
	eventually(t, "every picture is recorded", func() bool { _, frames := kept.got(); return len(frames) >= written-3 })
	_, frames := kept.got()
	for n, f := range frames {
		if (f.PTS-frames[0].PTS-time.Duration(n)*frameTime).Abs() > frameTime/4 || f.Damaged || f.Connection != frames[0].Connection {
			t.Fatalf("frame %d is at %v, on connection %d, and is damaged: %v", n, f.PTS-frames[0].PTS, f.Connection, f.Damaged)
		}
	}
	if kept.losses.Load() != 0 {
		t.Errorf("it is told of %d losses", kept.losses.Load())
	}
}

func TestADeadDecoderThatReadsItsOwnSourceCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	kept, written := killPipesDecoder(t, 912, picturesOf(t, 40, "mpeg2video -g 1"))
	wantEachOnce(t, kept, written)
}

func TestADeadDecoderOfAPipeWithNoTimestampsCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	kept, written := killPipesDecoder(t, 914, barePictures(t))
	if losses := kept.losses.Load(); losses > 0 {
		t.Fatalf("it is told of %d losses", losses)
	}
	eventually(t, "every picture is recorded", func() bool { _, frames := kept.got(); return len(frames) >= written-4 })
	if _, frames := kept.got(); len(frames) > written || kept.losses.Load() != 0 {
		t.Errorf("%d of %d are recorded, and it is told of %d losses", len(frames), written, kept.losses.Load())
	}
}

func barePictures(t *testing.T) [][]byte {
	stream := testkit.Must(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=160x96:r=30:d=40 -threads 1 -g 1 -f mpeg2video -")...).Output())
	return bytes.SplitAfter(stream, []byte(startCode+"\xb3"))
}

func TestAPipeOfH264LosesNothingWithItsDecoder(t *testing.T) {
	t.Parallel()
	kept, written := killPipesDecoder(t, 913, pictureByPicture(t, 40))
	eventually(t, "every unit is recorded", func() bool { units, _ := kept.got(); return len(units) == written })
	if kept.losses.Load() != 0 {
		t.Error("it is told of a loss")
	}
}

func TestALinkInAnotherContainerOutlivesItsDecoder(t *testing.T) {
	t.Parallel()
	address, kept := freeAddress(), new(tally)
	r := prepare(t, source.Source{Name: "tcp://" + address + "?listen"}, client.H264)
	r.Ladder = encode.Ladder{{Lines: 915, Bitrate: encode.LeastBitrate}}
	r.Recorder, r.LayerRecorder = kept, kept
	r.start(func(client.Frame) {})
	var link net.Conn
	eventually(t, "it listens", func() bool { link, _ = net.Dial("tcp", address); return link != nil })
	defer link.Close()
	sender := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=s=160x96:r=30 -c:v mpeg4 -flush_packets 1 -f nut -")...)
	sender.Stdout = link
	background(t, func(context.Context) { sender.Run() })
	var before []Reencoded
	eventually(t, "it is recorded", func() bool { _, before = kept.got(); return len(before) > 0 })
	killDecoder(915)
	wantEachOnce(t, kept, len(before)+60)
}
