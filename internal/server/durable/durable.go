// Package durable has the rules that all of a relay's saved state follows: a file survives a loss of power, damage costs
// only the records that it touches, a disk that hangs holds up nothing else, and nothing is forgotten on one reading of the clock.
package durable

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"runtime"
)

// Replace gives a file what write writes, or leaves it as it was. Calls for one file must not overlap.
func Replace(path string, write func(io.Writer) error) error {
	next, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := cmp.Or(write(next), next.Sync(), next.Close()); err != nil {
		os.Remove(next.Name()) // the disk may be full
		return err
	}
	return cmp.Or(os.Rename(next.Name(), path), SyncDir(filepath.Dir(path)))
}

// SyncDir flushes the names in a directory.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" { // where that cannot be done
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
