package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/server/share"
)

// insistent is a store whose error wraps share.ErrUnreadable if one piece alone cannot be read.
type insistent struct{ archive.Store }

// Open implements archive.Store.
func (s insistent) Open(ctx context.Context, camera string, p archive.Piece) (io.ReadCloser, error) {
	var data []byte
	err := share.Insist(ctx, func(ctx context.Context) (err error) {
		data, err = archive.Read(ctx, s.Store, camera, p)
		return err
	}, func(ctx context.Context, _ error) bool { return s.isWell(ctx, camera, p) })
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// isWell reports whether the store lists a piece's neighbours, and says of a piece that it lacks that there is none.
func (s insistent) isWell(ctx context.Context, camera string, p archive.Piece) bool {
	for _, err := range s.Pieces(ctx, camera, p.Start) {
		if err != nil {
			return false
		}
		break
	}
	file, err := s.Store.Open(ctx, camera, archive.Piece{})
	if err == nil {
		file.Close()
	}
	return errors.Is(err, fs.ErrNotExist)
}
