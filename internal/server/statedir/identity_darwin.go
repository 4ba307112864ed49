package statedir

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identity is as on Linux.
func identity(file any) string {
	var stat unix.Stat_t
	if f, ok := file.(*os.File); !ok || unix.Fstat(int(f.Fd()), &stat) != nil {
		return ""
	}
	return fmt.Sprintf("%d-%d.%09d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec)
}
