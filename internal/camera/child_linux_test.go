package camera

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

func TestAnAgentThatIsKilledLeavesNoFFmpeg(t *testing.T) { killAgent(t, func(*child) {}) }

// That is how macOS does it.
func TestAKeeperEndsTheFFmpegOfAnAgentThatIsKilled(t *testing.T) {
	killAgent(t, func(c *child) { c.tie = orphan.UnderKeeper })
}

func TestAKeeperEndsWithItsFFmpeg(t *testing.T) {
	ffmpeg := newChild(t.Context(), patience, "-i", "udp://"+freeAddress())
	ffmpeg.tie = orphan.UnderKeeper
	if err := ffmpeg.Start(); err != nil {
		t.Fatal(err)
	}
	ffmpeg.close(io.EOF)
	testkit.Poll{Every: 10 * time.Millisecond, Patience: 10 * time.Second}.Until(t, "the keeper has gone", func() bool {
		_, err := os.Stat(fmt.Sprint("/proc/", ffmpeg.SysProcAttr.Pgid))
		return err != nil
	})
}

func killAgent(t *testing.T, prepare func(*child)) {
	const role = "STEADYCAST_TEST_AGENT"
	if os.Getenv(role) != "" {
		ffmpeg := newChild(t.Context(), patience, "-i", "udp://"+freeAddress())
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
