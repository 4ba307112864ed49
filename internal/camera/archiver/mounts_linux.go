package archiver

import (
	"fmt"
	"os"
)

func openPath(f *os.File) string {
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", f.Fd()))
	return path
}
