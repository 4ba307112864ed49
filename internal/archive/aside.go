package archive

import (
	"io/fs"
	"iter"
	"os"
	"path"
	"slices"
	"strings"
)

// A piece is no part of the recording if a mark is beside it, in a bucket or in a directory. So any copy of either agrees.

// AsideText is what a mark holds.
const AsideText = "It came by a revoked key.\n"

const asideSuffix = ".aside"

// asideMark returns the key of a piece's mark, which is listed just before it.
func asideMark(key string) string { return strings.TrimSuffix(key, ".mp4") + asideSuffix }

// AsideKey names the mark that takes a piece out of the recording.
func (p Piece) AsideKey() string { return asideMark(p.Key()) }

// Marked yields the pieces that have a mark in a camera's folder, whether or not they are there themselves.
func Marked(folder fs.FS) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		marks, _ := fs.Glob(folder, strings.Repeat("*/", strings.Count(folderTime, "/"))+"*"+asideSuffix) // only a bad pattern fails
		for _, mark := range marks {
			if p, ok := parseMark(mark); ok && !yield(p) {
				return
			}
		}
	}
}

func parseMark(key string) (Piece, bool) {
	if stem, ok := strings.CutSuffix(key, asideSuffix); ok {
		return ParseKey(stem + ".mp4")
	}
	return Piece{}, false
}

// markedAmong returns the pieces that the entries of one hour's folder mark.
func markedAmong(hour string, entries []fs.DirEntry) (marked []Piece) {
	for _, entry := range entries {
		if p, ok := parseMark(path.Join(hour, entry.Name())); ok {
			marked = append(marked, p)
		}
	}
	return marked
}

// IsAside reports whether a piece has a mark. That counts for a copy too which was made before the piece was finished.
func (d Dir) IsAside(camera string, p Piece) bool {
	hour := path.Dir(p.Key())
	entries, _ := os.ReadDir(d.Path(camera, hour)) // there may be none yet
	return slices.ContainsFunc(markedAmong(hour, entries), p.SameAs)
}
