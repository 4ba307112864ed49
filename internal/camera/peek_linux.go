package camera

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const mayPeek = true

// peekAt returns up to so many of a pipe's next bytes, and leaves them in it. It is silent if it has none, and still has a writer.
func peekAt(pipe *os.File, most int) (start []byte, silent bool) {
	var scratch [2]int
	raw, err := pipe.SyscallConn()
	if err != nil || unix.Pipe2(scratch[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		return nil, false
	}
	defer unix.Close(scratch[0])
	defer unix.Close(scratch[1])
	start = make([]byte, most)
	raw.Control(func(fd uintptr) { _, err = unix.Tee(int(fd), scratch[1], len(start), unix.SPLICE_F_NONBLOCK) })
	n, _ := unix.Read(scratch[0], start)
	return start[:max(n, 0)], err == unix.EAGAIN || err == unix.EINTR
}

// asleep reports whether a process waits for something other than a core.
func asleep(pid int) bool {
	state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || bytes.Contains(state, []byte(") S "))
}

// allAsleep reports whether none of a process's threads wants a core, or is stopped.
func allAsleep(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return !slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread.Name()))
		return bytes.Contains(state, []byte(") R ")) || bytes.Contains(state, []byte(") T "))
	})
}
