package camera

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// killPipesDecoder returns the recorder of a pipe whose decoder was killed on the way.
func killPipesDecoder(t *testing.T, lines int, pictures [][]byte) (kept *tally, written int) {
	pipe, kept := filepath.Join(t.TempDir(), "pipe"), new(tally)
	testkit.Must(0, syscall.Mkfifo(pipe, 0o600))
	r := prepare(t, Source{Name: pipe}, client.H264)
	r.Ladder = Ladder{{lines: lines, bitrate: leastBitrate}} // by which its decoder is known
	r.Recorder, r.LayerRecorder, r.Source.ladder = kept, kept, r.Ladder
	r.start(func(client.Frame) {})
	writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
	t.Cleanup(func() { writer.Close() })
	written = playWithFault(t, r, writer, pictures, func() {
		pid := testkit.Must(exec.Command("pgrep", "-P", strconv.Itoa(os.Getpid()), "-f", fmt.Sprintf(",%d.*autoscale", lines)).Output())
		syscall.Kill(testkit.Must(strconv.Atoi(strings.TrimSpace(string(pid)))), syscall.SIGKILL)
	})
	return kept, written
}

func TestAPipeOutlivesItsDecoderAndItsRecorderIsTold(t *testing.T) {
	t.Parallel()
	if kept, _ := killPipesDecoder(t, 911, picturesOf(t, 40, "mpeg2video -g 1")); kept.losses.Load() != 1 {
		t.Errorf("it is told of %d losses", kept.losses.Load())
	}
}

func TestADeadDecoderThatReadsItsOwnSourceCostsTheRecordingNothing(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `it is told of 1 losses`) {
		return
	}
	if kept, _ := killPipesDecoder(t, 912, picturesOf(t, 40, "mpeg2video -g 1")); kept.losses.Load() != 0 {
		t.Errorf("it is told of %d losses", kept.losses.Load())
	}
}

func TestAPipeOfH264LosesNothingWithItsDecoder(t *testing.T) {
	t.Parallel()
	kept, written := killPipesDecoder(t, 913, pictureByPicture(t, 40))
	eventually(t, "every unit is recorded", func() bool { units, _ := kept.got(); return len(units) == written })
	if kept.losses.Load() != 0 {
		t.Error("it is told of a loss")
	}
}
