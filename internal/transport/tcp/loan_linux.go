package tcp

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// newPages returns a file that is only memory, or nil.
func newPages() *os.File {
	fd, err := unix.MemfdCreate("video", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "video")
}

// lendNow is sendNow, by way of that place in pages. The kernel makes no copy, but reads them each time that it sends.
func lendNow(conn net.Conn, pages *os.File, at int64, b []byte) (n int, err error) {
	if _, err := pages.WriteAt(b, at); err != nil {
		return 0, err
	}
	err = net.ErrClosed
	withSocket(conn, func(fd int) {
		n, err = unix.Sendfile(fd, int(pages.Fd()), &at, len(b))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // which sends what it holds back in the hope of more
	})
	if err == unix.EAGAIN || err == unix.EINTR {
		return 0, nil
	}
	return max(n, 0), err
}

// freePages lets go of whole pages. Whoever still has one, as a reader on this machine may, finds it unchanged.
// To free part of a huge page would fill that part with zeros, so one is kept until its end is freed.
func freePages(pages *os.File, from, to int64) error {
	var file unix.Stat_t
	if err := unix.Fstat(int(pages.Fd()), &file); err != nil {
		return err
	}
	page := int64(file.Blksize)
	if from, to = from-from%page, to-to%page; from == to {
		return nil
	}
	return unix.Fallocate(int(pages.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, to-from)
}
