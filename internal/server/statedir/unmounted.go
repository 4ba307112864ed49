package statedir

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// devicesOf returns that of a path, or of as much of it as exists, and then those of the filesystems that it is mounted in.
func devicesOf(path string) (devices []uint64) {
	path, _ = filepath.Abs(path)
	for last := ""; path != last; last, path = path, filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil {
			devices = append(devices, device(path, info))
		}
	}
	return slices.Compact(devices)
}

// Hold takes the directory again if it is no longer Held, as after it was deleted, or its disk was mounted anew.
// It fails while that disk is unmounted, since what was written in its place would be hidden by its return.
func (d *Dir) Hold() error {
	if d.Held() {
		return nil
	}
	d.lock.Close() // some systems do not mount a disk again while anything of it is open
	if now := devicesOf(d.path); len(now) > 0 && slices.Index(d.devices, now[0]) > 0 {
		return fmt.Errorf("the disk of %s has failed or been unmounted; mount it again, or restart the relay without it", d.path)
	}
	return d.take()
}
