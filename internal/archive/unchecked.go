package archive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A recorder may have had no time yet to check a piece's pictures for missing parts. Its directory then has a note
// of that. A bucket has a mark, which is listed just before the piece, and is emptied later, since nothing is deleted there.

const uncheckedSuffix, uncheckedText = ".check", "Its pictures are yet to be checked.\n"

// UnreadFolder returns where a camera's notes are.
func (d Dir) UnreadFolder(camera string) string { return filepath.Join(string(d), camera, "unread") }

// UnreadName is that of a piece's note, however long it grows.
func (p Piece) UnreadName() string { return fmt.Sprintf("%s-%d", p.Recorder, p.Number) }

func (p Piece) uncheckedKey() string { return strings.TrimSuffix(p.Key(), ".mp4") + uncheckedSuffix }

// IsUnchecked heeds marks too, since a directory may be a bucket's copy.
func (d Dir) IsUnchecked(camera string, p Piece) bool {
	_, err := os.Stat(filepath.Join(d.UnreadFolder(camera), p.UnreadName()))
	return err == nil || d.UncheckedMark(camera, p) != ""
}

// UncheckedMark returns the path of a piece's mark, unless it has none or that has been emptied.
func (d Dir) UncheckedMark(camera string, p Piece) string {
	path := d.Path(camera, p.uncheckedKey())
	if mark, err := os.Stat(path); err != nil || mark.Size() == 0 {
		return ""
	}
	return path
}

// MarkUnchecked has Pieces say whether one is, whether or not the store has it yet.
func (s *S3) MarkUnchecked(ctx context.Context, camera string, p Piece, unchecked bool) error {
	var text []byte
	if unchecked {
		text = []byte(uncheckedText)
	}
	return s.put(ctx, s.folder(camera)+p.uncheckedKey(), text, minio.PutObjectOptions{})
}

// Unchecked returns the times of the spans that are.
func (l Listing) Unchecked() (times []Hole) {
	for _, s := range l.Spans {
		if s.Unchecked {
			times = append(times, Hole{Period: s.Period, Why: "it is recorded, but its recorder has yet to check that no picture lacks a part"})
		}
	}
	return times
}
