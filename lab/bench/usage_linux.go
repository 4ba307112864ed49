package bench

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// readUsage reads a process's entry in proc_pid_stat(5).
func readUsage(pid int) (usage, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return usage{}, fmt.Errorf("process %d is not running: %w", pid, err)
	}
	// The second field is the program's name, and may hold anything.
	fields := strings.Fields(string(text[strings.LastIndexByte(string(text), ')')+1:]))
	field := func(number int) int64 {
		n, _ := strconv.ParseInt(fields[number-3], 10, 64)
		return n
	}
	const tick = time.Second / 100 // USER_HZ
	return usage{
		user: time.Duration(field(14)) * tick, kernel: time.Duration(field(15)) * tick,
		resident: units.Bytes(field(24)) * units.Bytes(os.Getpagesize()),
	}, nil
}
