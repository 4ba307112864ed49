package archiver

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/archive"
)

// A card may be swapped, or a directory restored. So the machine notes which run last recorded each camera.
// If that is not the run of a directory's newest piece, the time since then is no hole: another directory may have it.

func (d *disk) lastRunPath() string { return filepath.Join(d.Notes, url.PathEscape(d.Camera)) }

// recordedElsewhere reports whether the machine's last run is another than that of the directory's newest piece.
func (d *disk) recordedElsewhere(newest archive.Piece) bool {
	if d.Notes == "" {
		return false
	}
	last, err := os.ReadFile(d.lastRunPath())
	return err == nil && string(last) != newest.Recorder
}

// noteRun takes a piece that has been written. It does not wait, since the note is on another disk.
func (d *disk) noteRun(p archive.Piece) {
	if d.Notes == "" || d.noted == p.Recorder || !d.noting.TryLock() {
		return
	}
	d.noted = p.Recorder
	go func() {
		defer d.noting.Unlock()
		if err := errors.Join(d.writeWhole(d.lastRunPath(), []byte(p.Recorder)), d.makeDir(d.usedPath())); err != nil {
			d.Log.Warn("this run cannot be noted, so a recording on another disk may list its time as a hole; set XDG_STATE_HOME", "why", err)
		}
	}()
}

// usedPath is an empty folder, which says that the machine has recorded in the directory.
func (c Config) usedPath() string {
	dir, _ := filepath.Abs(c.Dir)
	return filepath.Join(c.Notes+"-in", fmt.Sprintf("%x", sha256.Sum256([]byte(dir))))
}

// hasVanished reports whether that directory is missing or empty, as it is until its disk is mounted, by whatever means.
func (c Config) hasVanished() bool {
	_, unused := os.Stat(c.usedPath())
	entries, err := os.ReadDir(c.Dir)
	return c.Notes != "" && unused == nil && len(entries) == 0 && !os.IsPermission(err)
}
