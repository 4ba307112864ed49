package archiver

import (
	"os"
	"path/filepath"
	"strings"
)

var fstab = "/etc/fstab"

// awaitsMount reports whether a directory is on a disk that the system is set to mount, and whose mount point is still empty.
// That it cannot be written is then no mistake in the settings.
func awaitsMount(dir string) bool {
	table, _ := os.ReadFile(fstab) // a system may have none
	dir, _ = filepath.Abs(dir)
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		point := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " "))
		if !strings.HasPrefix(dir+"/", point+"/") {
			continue
		}
		if entries, err := os.ReadDir(point); len(entries) == 0 && !os.IsPermission(err) && !isMounted(point) {
			return true
		}
	}
	return false
}

// isMounted goes by the sizes of the two file systems, which every system tells.
func isMounted(point string) bool {
	_, size := space(point)
	_, beneath := space(filepath.Dir(point))
	return size != 0 && size != beneath
}
