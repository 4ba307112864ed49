package archiver

import (
	"os"

	"github.com/steadycast/steadycast/internal/archive"
)

// dropLeftCopy removes the file at archive.OpenKey, if an unfinished piece has all of it. Earlier versions kept a copy there, which was never synced.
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
