package browser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// waitWindow is the time over which a thread's waits for a core are added up.
const waitWindow = 200 * time.Millisecond

// Starvation returns, when ctx ends, the most that any thread of the browser or
// its screen waited for a core in each 200 ms. That is by the kernel's account,
// so a page that keeps its own threads busy is not excused by it.
func (w *Window) Starvation(ctx context.Context) (windows []time.Duration) {
	for before := w.waits(); ; {
		select {
		case <-ctx.Done():
			return windows
		case <-time.After(waitWindow):
		}
		after, worst := w.waits(), time.Duration(0)
		for thread, waited := range after {
			if earlier, known := before[thread]; known {
				worst = max(worst, waited-earlier)
			}
		}
		before, windows = after, append(windows, worst)
	}
}

// waits returns how long each thread has been ready to run and not running, by its directory in /proc.
func (w *Window) waits() map[string]time.Duration {
	waits := map[string]time.Duration{}
	for processes := []string{fmt.Sprint(w.group), fmt.Sprint(w.screen.group)}; len(processes) > 0; processes = processes[1:] {
		threads, _ := filepath.Glob(filepath.Join("/proc", processes[0], "task", "*"))
		for _, thread := range threads {
			processes = append(processes, strings.Fields(read(thread, "children"))...)
			var ran, waited time.Duration
			if _, err := fmt.Sscan(read(thread, "schedstat"), &ran, &waited); err == nil && !background(thread) {
				waits[thread] = waited
			}
		}
	}
	return waits
}

// background reports whether a thread has asked to come last, and so is meant to wait.
func background(thread string) bool {
	stat := read(thread, "stat")
	const nice = 16 // among the fields that follow the name, in proc_pid_stat(5)
	fields := strings.Fields(stat[strings.LastIndex(stat, ")")+1:])
	return len(fields) > nice && fields[nice] != "0" && fields[nice][0] != '-'
}

// read returns nothing for a thread that has ended.
func read(thread, file string) string {
	text, _ := os.ReadFile(filepath.Join(thread, file))
	return string(text)
}
