package archiver

import (
	"cmp"
	"os"

	"github.com/steadycast/steadycast/internal/archive"
)

// openCopy is the file at archive.OpenKey. Nothing depends on it, so it is never synced.
// Every directory has that name, and a merge would write through a link.
type openCopy struct {
	of      *unsaved
	written int // or -1 once it has been given up
}

// extendCopy brings the copy up to date, unless it is another piece's, or a file has been put over it.
func (d *disk) extendCopy(u *unsaved) {
	c := &d.openCopy
	if c.of == nil && d.strand(archive.OpenKey) == nil {
		*c = openCopy{of: u}
	}
	if c.of != u || c.written < 0 {
		return
	}
	file, err := os.OpenFile(d.path(archive.OpenKey), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return
	}
	if there, _ := file.Stat(); there != nil && there.Size() == int64(c.written) {
		_, err = file.Write(u.data[c.written:])
		c.written = len(u.data)
	} else {
		c.written = -1
	}
	if cmp.Or(err, file.Close()) != nil {
		d.giveUpCopy()
	}
}

// giveUpCopy frees its room, and reports whether it had any. It leaves a file that has been put over it.
func (d *disk) giveUpCopy() bool {
	c := &d.openCopy
	if c.written = -1; c.of == nil || !d.holdsOnly(archive.OpenKey, c.of) {
		return false
	}
	return os.Remove(d.path(archive.OpenKey)) == nil // if it stays, it is rescued as a twin
}

// dropCopy is for a piece that is finished, or is to be written anew.
func (d *disk) dropCopy(u *unsaved) {
	if d.openCopy.of == u {
		if d.giveUpCopy() {
			d.changed(d.path(""))
		}
		d.openCopy = openCopy{}
	}
}

// dropLeftCopy removes one that a crash has left, if its piece has all of it.
func (d *disk) dropLeftCopy() {
	left, err := os.ReadFile(d.path(archive.OpenKey))
	if err != nil {
		return
	}
	for key := range archive.Dir(d.Dir).UnfinishedKeys(d.Camera) {
		if piece, err := os.ReadFile(d.path(key)); key != archive.OpenKey && err == nil && hasAllOf(piece, left) {
			_ = os.Remove(d.path(archive.OpenKey)) // or it is rescued as a twin
			return
		}
	}
}

// hasAllOf reports whether a copy adds nothing to an unfinished piece. Blocks that had not reached the disk mostly read as zeros.
func hasAllOf(piece, copied []byte) bool {
	if whole := archive.Salvage(piece); whole.Size > 0 && whole.Size >= int64(len(copied)) && archive.Salvage(copied).SameAs(whole) {
		return true
	}
	for i, b := range copied {
		if b != 0 && (i >= len(piece) || piece[i] != b) {
			return false
		}
	}
	return true
}
