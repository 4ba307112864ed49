package camera

import (
	"context"
	"fmt"
	"hash/crc32"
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
func (d *decoder) mark(p picture) {
	if s := d.source; s.bookmark != nil && d.file != nil {
		*s.bookmark = bookmark{at: s.from + p.stamp, checksum: crc32.ChecksumIEEE(p.pixels.i420)}
	}
}

// want follows a crash or a hang, and reports whether the next decoder may make up for it.
func (b *bookmark) want() bool {
	b.crashes++
	b.wanted = b.at > 0 && b.crashes <= source.MostCrashes
	return b.wanted
}

// resumeFile returns a decoder that has just given the bookmark's picture again, or else ffmpeg.ErrCrashed.
func (s input) resumeFile(ctx context.Context) (*decoder, error) {
	b := *s.bookmark
	b.wanted, s.from = false, b.at
	defer func() { *s.bookmark = b }()
	d, err := s.decode(ctx, resumePatience)
	if err == nil {
		if _, err = d.next(); err == nil && s.bookmark.checksum == b.checksum {
			return d, nil
		}
		err = d.close(err)
	}
	if err != ffmpeg.ErrCrashed {
		b = bookmark{}
	}
	if ctx.Err() != nil {
		return nil, err
	}
	return nil, ffmpeg.ErrCrashed
}

// skipping takes a file's usual arguments. It returns those, and the filters, that begin at the bookmark with a timestamp of zero.
// ffmpeg misjudges a loop's length after a seek, so it is then given only the rest of the file.
func (s input) skipping(input []string) (_ []string, filters string) {
	const rounding = 2 * time.Millisecond
	skipped := s.from
	if skipped > seekMargin && !isBareFile(s.Name) {
		input, skipped = []string{"-ss", fmt.Sprintf("%dus", (skipped - seekMargin).Microseconds()), "-i", "file:" + s.Name}, seekMargin
	}
	return input, fmt.Sprintf("select='gte(t,%f)',setpts=PTS-round(%f/TB),", (skipped - rounding).Seconds(), skipped.Seconds())
}

func isBareFile(name string) bool {
	file, err := os.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	start, _ := readBytes(file, 8)
	return container.IsBare(start) && !container.IsMP4(start)
}
