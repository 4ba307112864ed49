package statedir

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identity tells an open file from its copies, or is empty if nothing does. A rename or a new owner leaves it alone.
// An inode's number would not do by itself, since the next file may be given the same.
func identity(file any) string {
	var stat unix.Statx_t
	if f, ok := file.(*os.File); !ok || unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d-%d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
}
