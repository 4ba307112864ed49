package ffmpeg

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A pipe holds 64 kB, so a raw picture wakes each end twenty times, and each waking turns Go's scheduler. A larger pipe would count
// against a limit that all of a user's share. So raw pictures cross a socket, in calls that block until they are done.

// WidePipeFrom is Pipe for raw pictures.
func WidePipeFrom() (ours io.ReadCloser, theirs *os.File, err error) { return widePipe() }

// WidePipeTo is the same for a child's input.
func WidePipeTo() (ours io.WriteCloser, theirs *os.File, err error) { return widePipe() }

func widePipe() (ours socket, theirs *os.File, err error) {
	const room = 1 << 20 // or as much as the system allows
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return ours, nil, os.NewSyscallError("socketpair", err)
	}
	for _, end := range ends {
		_ = unix.SetsockoptInt(end, unix.SOL_SOCKET, unix.SO_SNDBUF, room) // it works with less
	}
	return socket{os.NewFile(uintptr(ends[0]), "pictures")}, os.NewFile(uintptr(ends[1]), "pictures"), nil
}

type socket struct{ *os.File }

// Read fills a buffer that is larger than bufio's, which its caller must be sure of.
func (s socket) Read(p []byte) (n int, err error) {
	const buffered = 4096
	if len(p) <= buffered {
		return s.File.Read(p)
	}
	closed := s.control(func(fd int) {
		for n, err = 0, unix.EINTR; err == unix.EINTR; {
			n, _, err = unix.Recvfrom(fd, p, unix.MSG_WAITALL)
		}
	})
	switch {
	case closed != nil:
		return 0, closed
	case err == nil && n == 0:
		return 0, io.EOF
	}
	return max(n, 0), err
}

// Close ends any call that is under way too.
func (s socket) Close() error {
	_ = s.control(func(fd int) { _ = unix.Shutdown(fd, unix.SHUT_RDWR) }) // either fails only if it has ended already
	return s.File.Close()
}

func (s socket) control(f func(fd int)) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { f(int(fd)) })
}
