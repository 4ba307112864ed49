package statedir

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// device returns a path's mount if the kernel says, since a bind mount may have the device of the one beneath it.
func device(path string, info fs.FileInfo) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat) == nil && stat.Mask&unix.STATX_MNT_ID != 0 {
		return stat.Mnt_id
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev)
}
