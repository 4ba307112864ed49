package archiver

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocate gives a file blocks up to that size, without writing them.
func allocate(f *os.File, size int64) error { return unix.Fallocate(int(f.Fd()), 0, 0, size) }
