package mounted

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Where the system is told what to mount. Tests change them.
var Fstab, Units = "/etc/fstab", "/etc/systemd/system/*.mount"

// setting is a mount point that a table names.
type setting struct {
	point string
	binds bool // so it may have the device of the directory that it is in
}

// Awaited reports whether a directory is on a disk that the system is set to mount, and has yet to.
func Awaited(dir string) bool {
	dir, _ = filepath.Abs(dir)
	dir = leadsTo(dir, mostLinks)
	return slices.ContainsFunc(settings(), func(s setting) bool {
		s.point = leadsTo(s.point, mostLinks)
		return isWithin(dir, s.point) && !s.isMounted()
	})
}

func (s setting) isMounted() bool {
	if here := mountOf(s.point); here.exists && here.device != mountOf(filepath.Dir(s.point)).device {
		return true
	}
	mounted := settingsIn("/proc/self/mounts")
	if mounted != nil && !slices.ContainsFunc(mounted, func(m setting) bool { return m.point == s.point }) {
		return false
	}
	entries, err := os.ReadDir(s.point) // a sandbox binds the bare place too
	return s.binds || len(entries) > 0 || os.IsPermission(err)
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

func settingsIn(path string) (all []setting) {
	table, _ := os.ReadFile(path) // a system may have none
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			point := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " "))
			all = append(all, setting{point, len(fields) >= 4 && strings.Contains(fields[3], "bind")})
		}
	}
	return all
}

func settings() []setting {
	all := settingsIn(Fstab)
	units, _ := filepath.Glob(Units) // only a bad pattern fails
	for _, name := range units {
		unit, _ := os.ReadFile(name)
		for line := range strings.Lines(string(unit)) {
			if point, ok := strings.CutPrefix(strings.TrimSpace(line), "Where="); ok {
				all = append(all, setting{filepath.Clean(point), bindOption.Match(unit)})
			}
		}
	}
	return all
}

var bindOption = regexp.MustCompile(`(?m)^Options=.*bind`)
