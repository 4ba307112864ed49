package archiver

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

var fstab, mountUnits = "/etc/fstab", "/etc/systemd/system/*.mount"

// awaitsMount reports whether a directory is on a disk that the system is set to mount, and has yet to.
// That it cannot be written is then no mistake in the settings.
func awaitsMount(dir string) bool {
	dir, _ = filepath.Abs(dir)
	dir = leadsTo(dir, mostLinks)
	mounted := pointsIn("/proc/self/mounts") // which in a sandbox has more than disks
	for _, point := range mountPoints() {
		if point = leadsTo(point, mostLinks); !strings.HasPrefix(dir+"/", point+"/") {
			continue
		}
		if entries, err := os.ReadDir(point); !isMounted(point) && (len(entries) == 0 && !os.IsPermission(err) || mounted != nil && !slices.Contains(mounted, point)) {
			return true
		}
	}
	return false
}

const mostLinks = 8

// leadsTo follows the links in an absolute path, though what they lead to may be missing.
func leadsTo(path string, links int) string {
	if path == filepath.Dir(path) {
		return path
	}
	parent := leadsTo(filepath.Dir(path), links)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || links == 0 {
		return path
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return leadsTo(filepath.Clean(target), links-1)
}

func pointsIn(path string) (points []string) {
	table, _ := os.ReadFile(path) // a system may have none
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

func mountPoints() []string {
	points := pointsIn(fstab)
	units, _ := filepath.Glob(mountUnits) // only a bad pattern fails
	for _, name := range units {
		unit, _ := os.ReadFile(name)
		for line := range strings.Lines(string(unit)) {
			if point, ok := strings.CutPrefix(strings.TrimSpace(line), "Where="); ok {
				points = append(points, filepath.Clean(point))
			}
		}
	}
	return points
}

// isMounted goes by the sizes of the two file systems, which every system tells.
func isMounted(point string) bool {
	_, size := space(point)
	_, beneath := space(filepath.Dir(point))
	return size != 0 && size != beneath
}
