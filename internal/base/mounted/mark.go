package mounted

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// markPrefix begins the name of an empty file that tells a Lasting directory from another that is made in its place.
// A directory may have several, so one that is copied into another passes for both.
const markPrefix = "mark-"

// markOf returns one of a directory's marks, which it makes if there is none. It returns nothing if it cannot,
// or if the directory is empty, and so has nothing to lose.
func markOf(directory string) string {
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) == 0 {
		return ""
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), markPrefix) {
			return entry.Name()
		}
	}
	mark := markPrefix + rand.Text()
	file, err := os.OpenFile(filepath.Join(directory, mark), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o660)
	if err != nil || cmp.Or(file.Sync(), file.Close()) != nil {
		return ""
	}
	if folder, err := os.Open(directory); err == nil {
		folder.Sync() // which not every system can
		folder.Close()
	}
	return mark
}

// lacks reports whether a directory is known not to have a mark. Every directory has the empty one.
func lacks(directory, mark string) bool {
	if mark == "" {
		return false
	}
	_, err := os.Lstat(filepath.Join(directory, mark))
	return errors.Is(err, fs.ErrNotExist)
}
