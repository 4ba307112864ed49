package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Store is where pieces are read from.
type Store interface {
	// Cameras returns the names of its folders, in order.
	Cameras(ctx context.Context) ([]string, error)
	// Pieces yields those of a camera that start at from or later, in order of time. An error is the last that it yields.
	Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error]
	// Open returns a file that begins with the bytes of one.
	Open(ctx context.Context, camera string, p Piece) (io.ReadCloser, error)
}

// OpenStore returns the store at a URL as [OpenS3] takes it, or in a directory.
func OpenStore(place string) (Store, error) {
	if strings.Contains(place, "://") {
		return OpenS3(place)
	}
	if info, err := os.Stat(place); err != nil || !info.IsDir() { // its name is left out, since it may be a URL mistyped
		return nil, errors.New("it is neither a directory, nor a URL such as https://s3.example.com/BUCKET")
	}
	return Dir(place), nil
}

// Read returns the bytes of a piece.
func Read(ctx context.Context, s Store, camera string, p Piece) ([]byte, error) {
	if p.Size > MaxPieceBytes {
		return nil, p.corrupt()
	}
	file, err := s.Open(ctx, camera, p)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, p.Size)
	_, err = io.ReadFull(file, data)
	return data, err
}

// Dir is a directory that agents record into. It may be read while they do, and as a crash has left it.
type Dir string

// OpenKey is the file that a piece is written to, until it is finished and takes its own key.
const OpenKey = "open.mp4"

// Path returns where a camera's file is.
func (d Dir) Path(camera, key string) string {
	return filepath.Join(string(d), camera, Version, filepath.FromSlash(key))
}

// Cameras implements Store.
func (d Dir) Cameras(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if _, err := os.Stat(d.Path(entry.Name(), "")); err == nil {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Pieces implements Store.
func (d Dir) Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		if _, err := os.Stat(string(d)); err != nil {
			yield(Piece{}, err)
			return
		}
		// This is read first, so that a piece which is finished meanwhile is seen twice rather than never.
		open, _, err := d.Unfinished(camera)
		if err != nil {
			yield(Piece{}, err)
			return
		}
		due := open.Size > 0 && !open.Start.Before(from)
		for p, err := range d.finished(ctx, camera, from) {
			if open.Size > 0 && p.Recorder == open.Recorder && p.Number == open.Number {
				continue
			}
			if due && p.Start.After(open.Start) {
				if due = false; !yield(open, nil) {
					return
				}
			}
			if !yield(p, err) || err != nil {
				return
			}
		}
		if due {
			yield(open, nil)
		}
	}
}

// Unfinished returns what is whole of the piece that is being written, and its bytes. There may be none.
func (d Dir) Unfinished(camera string) (Piece, []byte, error) {
	data, err := os.ReadFile(d.Path(camera, OpenKey))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	p := Salvage(data)
	p.open = true
	return p, data[:p.Size], err
}

func (d Dir) finished(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		first := keyAt(from)
		err := fs.WalkDir(os.DirFS(d.Path(camera, "")), ".", func(key string, entry fs.DirEntry, err error) error {
			if err == nil && key != "." && key < first && !strings.HasPrefix(first, key) {
				if entry.IsDir() {
					return fs.SkipDir
				}
				return nil
			}
			if p, ok := ParseKey(key); ok && err == nil {
				var info fs.FileInfo
				if info, err = entry.Info(); err == nil {
					if p.Size = info.Size(); !yield(p, nil) {
						return fs.SkipAll
					}
				}
			}
			if errors.Is(err, fs.ErrNotExist) { // never made, or just deleted
				err = nil
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			yield(Piece{}, err)
		}
	}
}

// Open implements Store.
func (d Dir) Open(ctx context.Context, camera string, p Piece) (io.ReadCloser, error) {
	if !p.open {
		return os.Open(d.Path(camera, p.Key()))
	}
	if now, data, _ := d.Unfinished(camera); now.Size > 0 && now.Number == p.Number {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	for now, err := range d.finished(ctx, camera, p.Start.Add(-MaxPieceLength)) {
		if err == nil && now.Recorder == p.Recorder && now.Number == p.Number {
			return d.Open(ctx, camera, now)
		}
	}
	return nil, fmt.Errorf("%s: %w", p.Key(), fs.ErrNotExist)
}
