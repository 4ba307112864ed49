package web_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestADemoThatIsKilledLeavesNoRelay(t *testing.T) {
	process := exec.Command(filepath.Join(binaries, "steadycast"), "demo")
	out, err := process.StdoutPipe()
	must(t, err)
	must(t, process.Start())
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.Contains(lines.Text(), "Open"); {
	}
	var relays []int
	all, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range all {
		if pid, _ := strconv.Atoi(filepath.Base(dir)); parentOf(pid) == process.Process.Pid {
			relays = append(relays, pid)
		}
	}
	must(t, process.Process.Kill())
	process.Wait()
	if len(relays) != 3 {
		t.Errorf("the demo ran %d relays", len(relays))
	}
	deadline := time.Now().Add(10 * time.Second)
	for _, pid := range relays {
		for parentOf(pid) != 0 && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
		if parentOf(pid) != 0 {
			t.Errorf("relay %d outlived the demo", pid)
			syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}

// parentOf returns zero for a process that has ended.
func parentOf(pid int) (parent int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	var state string
	if fmt.Sscan(string(stat[strings.LastIndexByte(string(stat), ')')+1:]), &state, &parent); state == "Z" {
		return 0
	}
	return parent
}
