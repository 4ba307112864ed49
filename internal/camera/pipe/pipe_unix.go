//go:build unix

package pipe

import (
	"io"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// descriptor is a pipe's reading end, which never blocks. Go's own poller is not used, since on macOS that leaves named pipes out.
type descriptor int

// openDescriptor opens a pipe, whether or not it has a writer yet.
func openDescriptor(name string) (descriptor, error) {
	fd, err := unix.Open(name, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil && IsStandardInput(name) { // it is a socket, or another user's
		fd, err = unix.FcntlInt(uintptr(syscall.Stdin), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return 0, err
	}
	if err := unix.SetNonblock(fd, true); err != nil { // off Linux, /dev/stdin is opened with the flags that it had
		unix.Close(fd)
		return 0, err
	}
	return descriptor(fd), nil
}

// read gives nothing if the pipe is empty, and then returns io.EOF if it has no writer either.
func (d descriptor) read(b []byte) (int, error) {
	switch n, err := unix.Read(int(d), b); {
	case err == unix.EAGAIN, err == unix.EINTR:
		return 0, nil
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	default:
		return n, nil
	}
}

// await returns once the pipe can be read, or after so long.
func (d descriptor) await(most time.Duration) {
	unix.Poll([]unix.PollFd{{Fd: int32(d), Events: unix.POLLIN}}, int(most.Milliseconds()))
}

func (d descriptor) close() { unix.Close(int(d)) }
