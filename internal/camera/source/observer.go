package source

import (
	"hash/crc32"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Observer is shown the source's own video. Its methods are called from two goroutines, and hold up the live picture, so they must not wait.
type Observer interface {
	// Unit is given each access unit that has no Format, in the order of decoding, however
	// late it is, and before the decoder is. Its Data may be kept, but is shared and must not be changed.
	Unit(ID, ingest.Unit)
	// Picture is given each picture that is decoded once its connection has settled, in the order of showing, and before any encoder is.
	Picture(Picture)
}

// ID ties a picture to the newest unit that has the same. Older ones may too, since timestamps can jump back.
type ID struct {
	Connection int   // to the source, from 1
	Ticks      int64 // its PTS, at 90 kHz
}

// Picture is what became of one of the source's frames.
type Picture struct {
	ID ID
	// Captured is that of the frames which are made of it, on every layer. It is zero if it could not be dated.
	Captured  time.Time
	Telemetry media.Telemetry
	// Damaged says that a loss may have garbled it, and Late that it is too old to send. No frame is made of either.
	Damaged, Late bool
	// Malformed says that it is Damaged by what its own bits show, or those of one that it is built on.
	Malformed bool
	// Skipped is how much of a file was played before its connection, whose timestamps begin at zero.
	Skipped time.Duration
	// Rewritten says that its file is fed to the decoder, as decode.Rewritten. Its timestamp and Skipped then add up to its place in that.
	Rewritten bool
	// Bare says that its connection gives no units.
	Bare bool
	// I420 is the picture at the top layer's size or less, as ffmpeg's Filter made it. It lasts only for the call.
	Filter        string
	I420          []byte
	Width, Height int
	Interlaced    bool // it was, and its odd rows have been filtered since
	// Sum stands for the pixels of one that another gateway has decoded.
	Sum uint32
}

// Checksum returns that of its luma's even rows, which deinterlacing leaves alone.
func (p Picture) Checksum() uint32 {
	sum := p.Sum
	for row := 0; row < p.Height; row += 2 {
		sum = crc32.Update(sum, crc32.IEEETable, p.I420[row*p.Width:][:p.Width])
	}
	return sum
}

// Observers are those of one connection.
type Observers struct {
	All        []Observer
	Connection int
	Telemetry  *telemetry.Log
	Lossless   bool
}

// Unit shows them one, unless it has a Format.
func (o Observers) Unit(u ingest.Unit) {
	if u.Format != nil {
		return
	}
	u.Lossless = o.Lossless
	for _, each := range o.All {
		each.Unit(ID{o.Connection, container.Ticks(u.PTS)}, u)
	}
}
