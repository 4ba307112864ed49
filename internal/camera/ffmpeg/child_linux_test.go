package ffmpeg

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

const longPatience = time.Minute

// waiting has ffmpeg run for good, and write nothing.
var waiting = strings.Fields("-re -f lavfi -i nullsrc=s=16x16:r=1 -f null -")

func TestAnAgentThatIsKilledLeavesNoFFmpeg(t *testing.T) { killAgent(t, func(*Child) {}) }

// That is how macOS does it.
func TestAKeeperEndsTheFFmpegOfAnAgentThatIsKilled(t *testing.T) {
	killAgent(t, func(c *Child) { c.tie = orphan.UnderKeeper })
}

func TestAKeeperEndsWithItsFFmpeg(t *testing.T) {
	ffmpeg := New(t.Context(), longPatience, waiting...)
	ffmpeg.tie = orphan.UnderKeeper
	if err := ffmpeg.Start(); err != nil {
		t.Fatal(err)
	}
	ffmpeg.Close(io.EOF)
	testkit.Poll{Every: 10 * time.Millisecond, Patience: 10 * time.Second}.Until(t, "the keeper has gone", func() bool {
		_, err := os.Stat(fmt.Sprint("/proc/", ffmpeg.SysProcAttr.Pgid))
		return err != nil
	})
}

func killAgent(t *testing.T, prepare func(*Child)) {
	const role = "STEADYCAST_TEST_AGENT"
	if os.Getenv(role) != "" {
		ffmpeg := New(t.Context(), longPatience, waiting...)
		prepare(ffmpeg)
		ffmpeg.Start()
		fmt.Println(ffmpeg.Process.Pid)
		io.Copy(io.Discard, os.Stdin)
		return
	}
	agent := exec.Command(testkit.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	agent.Env = append(os.Environ(), role+"=1")
	defer testkit.Must(agent.StdinPipe()).Close()
	said := testkit.Must(agent.StdoutPipe())
	if err := agent.Start(); err != nil {
		t.Fatal(err)
	}
	var pid int
	testkit.Must(fmt.Fscan(said, &pid))
	defer testkit.Must(os.FindProcess(pid)).Kill()
	agent.Process.Kill()
	agent.Wait()
	testkit.Poll{Every: 10 * time.Millisecond, Patience: 10 * time.Second}.Until(t, "ffmpeg has ended", func() bool {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		return err != nil || strings.Contains(string(stat), ") Z ")
	})
}

func TestADecoderThatIsSlowToDieIsStillKnownToHaveCrashed(t *testing.T) {
	t.Parallel()
	c := &Child{Cmd: exec.Command("sh", "-c", "exec >&-; read x; kill -9 $$"), Life: t.Context()}
	input, output := testkit.Must(c.StdinPipe()), testkit.Must(c.StdoutPipe())
	testkit.Must(0, c.Cmd.Start())
	defer c.Wait()
	io.ReadAll(output)
	began := time.Now()
	if time.AfterFunc(300*time.Millisecond, func() { input.Close() }); !c.Crashed() && (time.Since(began) < 3*time.Second || !c.crashedWithin(time.Minute)) { // the host may have stalled
		t.Error("it passes for one whose source has ended")
	}
}
