package archive

import (
	"io/fs"
	"iter"
	"os"
	"path"
	"slices"
	"sort"
	"strings"
	"time"
)

// A piece is no part of the recording if a mark is beside it, in a bucket or in a directory. So any copy of either agrees.

// AsideText is what a mark holds.
const AsideText = "It came by a revoked key.\n"

const asideSuffix = ".aside"

// redated is how much a piece's start may move while it is written.
const redated = 10 * time.Second

// AsideKey names the mark that takes a piece out of the recording. It is listed just before that piece.
func (p Piece) AsideKey() string { return strings.TrimSuffix(p.Key(), ".mp4") + asideSuffix }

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

// hiddenBy reports whether a mark is of p, as it is or as it was when it was shorter. After a rollback,
// the first version may give a marked piece's number to another, which begins later or after a restart.
func (p Piece) hiddenBy(marked Piece) bool {
	return p.SameAs(marked) && p.Length >= marked.Length && p.Start.Sub(marked.Start).Abs() < redated && (p.Cause == Restart) == (marked.Cause == Restart)
}

// Head returns the shortest start of a piece's file that is a piece of at least some length, or failing that all that is sound.
func Head(data []byte, length time.Duration) (Piece, []byte) {
	size := sort.Search(len(data), func(n int) bool { return Salvage(data[:n]).Length >= length })
	head := Salvage(data[:size])
	return head, data[:head.Size]
}

// IsAside reports whether a piece has a mark.
func (d Dir) IsAside(camera string, p Piece) bool {
	hour := path.Dir(p.Key())
	entries, _ := os.ReadDir(d.Path(camera, hour)) // there may be none yet
	return slices.ContainsFunc(markedAmong(hour, entries), p.hiddenBy)
}
