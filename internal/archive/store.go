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
	"slices"
	"strings"
	"syscall"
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
	return retry(ctx, func() ([]byte, error) {
		file, err := s.Open(ctx, camera, p)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, p.Size)
		_, err = io.ReadFull(file, data)
		return data, err
	})
}

// Dir is a directory that agents record into. It may be read while they do, and as a crash has left it.
type Dir string

// OpenKey is where the first version wrote the open piece, and later ones a copy of it. It is only read now.
const OpenKey = "open.mp4"

const unfinishedPrefix = "open-"

// UnfinishedKey is where a piece is written, until it takes its own key. No other has that name, so no merge of directories replaces it.
func (p Piece) UnfinishedKey() string {
	return fmt.Sprintf("%s%s-%d.mp4", unfinishedPrefix, p.Recorder, p.Number)
}

// Path returns where a camera's file is.
func (d Dir) Path(camera, key string) string {
	return filepath.Join(string(d), camera, Version, filepath.FromSlash(key))
}

// Cameras implements Store.
func (d Dir) Cameras(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if _, err := os.Stat(d.Path(entry.Name(), "")); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) { // one that cannot be read says so when it is asked for
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Pieces implements Store.
func (d Dir) Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error] {
	return func(each func(Piece, error) bool) {
		yield := func(p Piece, err error) bool {
			p.Unchecked = err == nil && d.IsUnchecked(camera, p)
			return each(p, err)
		}
		if _, err := os.Stat(string(d)); err != nil {
			yield(Piece{}, err)
			return
		}
		// These are read first, so that a piece which is finished meanwhile is seen twice rather than never.
		open, err := d.unfinishedPieces(camera)
		if err != nil {
			yield(Piece{}, err)
			return
		}
		open = slices.DeleteFunc(open, func(p Piece) bool { return p.Start.Before(from) })
		for p, err := range d.finished(ctx, camera, from) {
			for ; len(open) > 0 && p.Start.After(open[0].Start); open = open[1:] {
				if !yield(open[0], nil) {
					return
				}
			}
			if !yield(p, err) || err != nil {
				return
			}
		}
		for _, p := range open {
			if !yield(p, nil) {
				return
			}
		}
	}
}

// UnfinishedKeys yields the files that may hold a piece which has no key of its own yet.
func (d Dir) UnfinishedKeys(camera string) iter.Seq[string] {
	return func(yield func(string) bool) {
		if !yield(OpenKey) {
			return
		}
		keys, _ := fs.Glob(os.DirFS(d.Path(camera, "")), unfinishedPrefix+"*.mp4") // only a pattern can be at fault
		for _, key := range keys {
			if !yield(key) {
				return
			}
		}
	}
}

func (d Dir) unfinishedPieces(camera string) (pieces []Piece, err error) {
	for key := range d.UnfinishedKeys(camera) {
		p, _, err := d.unfinished(camera, key)
		if err != nil {
			return nil, err
		}
		if p.Size > 0 && !d.IsAside(camera, p) {
			pieces = append(pieces, p)
		}
	}
	slices.SortFunc(pieces, byStart)
	return pieces, nil
}

// unfinished returns what is whole of such a file, and its bytes. There may be none.
func (d Dir) unfinished(camera, key string) (Piece, []byte, error) {
	data, err := os.ReadFile(d.Path(camera, key))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	p := Salvage(data)
	p.open = true
	return p, data[:p.Size], err
}

func (d Dir) finished(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		for file, err := range Walk(os.DirFS(d.Path(camera, "")), from) {
			if err = cmp.Or(err, ctx.Err()); !yield(file.Piece, err) || err != nil {
				return
			}
		}
	}
}

// Open implements Store.
func (d Dir) Open(ctx context.Context, camera string, p Piece) (io.ReadCloser, error) {
	if !p.open {
		return os.Open(d.Path(camera, p.Key()))
	}
	for key := range d.UnfinishedKeys(camera) {
		if now, data, _ := d.unfinished(camera, key); now.SameAs(p) && now.Size >= p.Size {
			return io.NopCloser(bytes.NewReader(data)), nil
		}
	}
	for now, err := range d.finished(ctx, camera, p.Start.Add(-MaxPieceLength)) {
		if err == nil && now.SameAs(p) && now.Size >= p.Size {
			return d.Open(ctx, camera, now)
		}
	}
	return nil, fmt.Errorf("%s: %w", p.Key(), fs.ErrNotExist)
}
