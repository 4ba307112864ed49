//go:build unix

package archiver

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// space returns nothing if it cannot be known.
func space(dir string) (free, size uint64) {
	var s unix.Statfs_t
	unix.Statfs(dir, &s)
	return uint64(s.Bavail) * uint64(s.Bsize), s.Blocks * uint64(s.Bsize)
}

// fewInodes reports whether a disk has room for few more files, however small.
func fewInodes(dir string) bool {
	var s unix.Statfs_t
	return unix.Statfs(dir, &s) == nil && s.Files > 0 && uint64(s.Ffree) < min(max(uint64(s.Files)/10, 8), 4096)
}

func syncFile(f *os.File) error {
	if err := f.Sync(); !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) { // as for a directory on some network disks
		return err
	}
	return nil
}

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
