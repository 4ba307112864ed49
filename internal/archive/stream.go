package archive

import (
	"bytes"
	"context"
	"io"

	"github.com/minio/minio-go/v7"
)

// A gateway sends and reads back many pieces at once, so it holds only a little of each in memory.

const streamBuffer = 32 << 10

func section(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func rewound(file *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(file, 0, file.Size())
}

// PutFile is Put for a piece that is not in memory.
func (s *S3) PutFile(ctx context.Context, camera string, p Piece, file *io.SectionReader) error {
	return s.putFrom(ctx, s.folder(camera)+p.Key(), file, minio.PutObjectOptions{})
}

// Matches reports whether a store's copy of a piece has a file's very bytes. The error is the store's: a file that cannot be read matches nothing.
func Matches(ctx context.Context, s Store, camera string, p Piece, file *io.SectionReader) (bool, error) {
	if p.Size != file.Size() {
		return false, nil
	}
	return retry(ctx, func() (bool, error) {
		stored, err := s.Open(ctx, camera, p)
		if err != nil {
			return false, err
		}
		defer stored.Close()
		theirs, ours := make([]byte, streamBuffer), make([]byte, streamBuffer)
		for at := int64(0); at < p.Size; at += streamBuffer {
			n := int(min(streamBuffer, p.Size-at))
			if _, err := io.ReadFull(stored, theirs[:n]); err != nil {
				return false, err
			}
			if read, _ := file.ReadAt(ours[:n], at); !bytes.Equal(ours[:read], theirs[:n]) {
				return false, nil
			}
		}
		return true, nil
	})
}
