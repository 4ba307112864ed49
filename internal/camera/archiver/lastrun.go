package archiver

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/archive"
)

// A card may be swapped, or a directory restored. So the machine notes which run last recorded each camera, and how far that got.
// If a directory's newest piece falls short of that, the time since then is no hole: another directory may have it.

// lastRunFormat has a piece's recorder, number and length. It is always as long, so that it can be written in place.
const lastRunFormat = "%s %12d %15d"

func (d *disk) lastRunPath() string { return filepath.Join(d.Notes, url.PathEscape(d.Camera)) }

// recordedElsewhere reports whether the machine has recorded anything since the directory's newest piece.
func (d *disk) recordedElsewhere(newest archive.Piece) bool {
	if d.Notes == "" || d.fleet != nil {
		return false
	}
	note, err := os.ReadFile(d.lastRunPath())
	var last archive.Piece
	fmt.Sscan(string(note), &last.Recorder, &last.Number, &last.Length) // it may have only the first
	return err == nil && (last.Recorder != newest.Recorder || cmp.Or(cmp.Compare(last.Number, newest.Number), cmp.Compare(last.Length, newest.Length)) > 0)
}

// noteRun takes a piece that has been written. It does not wait, since the note is on another disk.
func (d *disk) noteRun(p archive.Piece) {
	if d.Notes == "" || d.fleet != nil || !d.noting.TryLock() { // a fleet lists no such hole
		return
	}
	note, first := fmt.Appendf(nil, lastRunFormat, p.Recorder, p.Number, p.Length), d.noted != p.Recorder
	d.noted = p.Recorder
	go func() {
		defer d.noting.Unlock()
		if !first {
			if file, err := os.OpenFile(d.lastRunPath(), os.O_WRONLY, 0); err == nil { // or the first has said why not
				file.Write(note)
				d.sync(file)
				file.Close()
			}
		} else if err := errors.Join(d.writeWhole(d.lastRunPath(), note), d.makeDir(d.usedPath())); err != nil {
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
