package decode

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

const (
	// A seek lands so long before the picture that is wanted, since in MPEG-TS it may land between keyframes.
	seekMargin = 12 * time.Second
	// resumePatience is how long it may take to come to that picture.
	resumePatience = 10 * time.Second
)

// bookmark is the last picture that was had of a recorded file. A decoder that follows a crash goes on from there.
type bookmark struct {
	at       time.Duration // since the file first began
	checksum uint32
	wanted   bool
	crashes  int // at that picture
}

// mark takes each picture.
func (d *Decoder) mark(p Picture) {
	if s := d.Input; s.bookmark != nil && d.File != nil {
		*s.bookmark = bookmark{at: s.From + p.Stamp, checksum: crc32.ChecksumIEEE(p.Pixels.I420)}
	}
}

// want follows a crash or a hang, and reports whether the next decoder may make up for it.
func (b *bookmark) want() bool {
	b.crashes++
	b.wanted = b.at > 0 && b.crashes <= source.MostCrashes
	return b.wanted
}

// resumeFile returns a decoder that has just given the bookmark's picture again, or else ffmpeg.ErrCrashed.
func (s Input) resumeFile(ctx context.Context) (*Decoder, error) {
	b := *s.bookmark
	b.wanted, s.From = false, b.at
	defer func() { *s.bookmark = b }()
	d, err := s.Start(ctx, resumePatience)
	if err == nil {
		if _, err = d.Next(); err == nil && s.bookmark.checksum == b.checksum {
			return d, nil
		}
		err = d.End(err)
	}
	if err != ffmpeg.ErrCrashed {
		b = bookmark{}
	}
	if ctx.Err() != nil {
		return nil, err
	}
	return nil, ffmpeg.ErrCrashed
}

// skipping returns where to seek in a file, and the filters that then begin at the bookmark with a timestamp of zero.
// ffmpeg misjudges a loop's length after a seek, so it is then given only the rest of the file.
func (s Input) skipping() (seek time.Duration, filters string) {
	const rounding = 2 * time.Millisecond
	if s.From <= 0 {
		return 0, ""
	}
	if s.From > seekMargin && !isBareFile(s.Name) {
		seek = s.From - seekMargin
	}
	skipped := s.From - seek
	return seek, fmt.Sprintf("select='gte(t,%f)',setpts=PTS-round(%f/TB),", (skipped - rounding).Seconds(), skipped.Seconds())
}

func isBareFile(name string) bool {
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 8))
	return container.IsBare(start) && !container.IsMP4(start)
}
