package mounted

import "golang.org/x/sys/unix"

// mountID returns that of a path's mount if the kernel says, since a bind mount may have the device of the one beneath it.
func mountID(path string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat) == nil && stat.Mask&unix.STATX_MNT_ID != 0 {
		return stat.Mnt_id
	}
	return 0
}
