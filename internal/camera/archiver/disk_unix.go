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

func syncFile(f *os.File) error {
	if err := f.Sync(); !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) { // as for a directory on some network disks
		return err
	}
	return nil
}

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
