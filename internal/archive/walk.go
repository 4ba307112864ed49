package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
	"time"
)

// File is a finished piece on a disk.
type File struct {
	Piece
	Modified time.Time
}

// Walk yields the finished pieces in a camera's folder that start at from or later, in order. It follows links, and goes on after an error.
func Walk(folder fs.FS, from time.Time) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) { walk(folder, ".", keyAt(from), yield) }
}

func walk(root fs.FS, dir, first string, yield func(File, error) bool) bool {
	entries, err := fs.ReadDir(root, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !yield(File{}, err) { // it may never have been made, or just been deleted
		return false
	}
	marked := markedAmong(dir, entries)
	for _, entry := range entries {
		key := path.Join(dir, entry.Name())
		if key < first && !strings.HasPrefix(first, key) {
			continue
		}
		p, isPiece := ParseKey(key)
		more := true
		switch info, err := fs.Stat(root, key); {
		case errors.Is(err, fs.ErrNotExist) && entry.Type() != fs.ModeSymlink:
		case err != nil:
			more = yield(File{}, fmt.Errorf("a file, or what a link leads to, cannot be read: %w", err))
		case isPiece && slices.ContainsFunc(marked, p.hiddenBy):
		case isPiece:
			p.Size = info.Size()
			more = yield(File{p, info.ModTime()}, nil)
		case info.IsDir() && strings.Count(key, "/") < strings.Count(folderTime, "/"):
			more = walk(root, key, first, yield)
		}
		if !more {
			return false
		}
	}
	return true
}
