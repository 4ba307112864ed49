package source

import (
	"os"

	"golang.org/x/sys/unix"
)

// Ended reports whether the source is a pipe with no name, or a socket on standard input,
// that is empty and has lost its writer. Unlike a named pipe, it can get no other.
func (s Source) Ended() bool {
	if !s.piped() {
		return false
	}
	var on unix.Statfs_t
	if unix.Statfs(s.Name, &on) != nil || on.Type != unix.PIPEFS_MAGIC && on.Type != unix.SOCKFS_MAGIC {
		return false
	}
	fd := unix.Stdin
	if !s.StandardInput() {
		pipe, err := os.Open(s.Name)
		if err != nil {
			return false
		}
		defer pipe.Close()
		fd = int(pipe.Fd())
	}
	state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	if _, err := unix.Poll(state, 0); err != nil || state[0].Revents&(unix.POLLHUP|unix.POLLRDHUP) == 0 {
		return false
	}
	unread, err := unix.IoctlGetInt(fd, unix.TIOCINQ)
	return err == nil && unread == 0
}
