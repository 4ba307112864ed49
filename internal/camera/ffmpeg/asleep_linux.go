package ffmpeg

import (
	"bytes"
	"fmt"
	"os"
	"slices"
)

// AllAsleep reports whether none of a process's threads wants a core, or is stopped.
func AllAsleep(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return !slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread.Name()))
		return bytes.Contains(state, []byte(") R ")) || bytes.Contains(state, []byte(") T "))
	})
}
