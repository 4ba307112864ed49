package remux

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// So many of a stream's first bytes are kept, which have any header, and so many of its last. A demuxer finds its way across the cut.
const keptHead, keptTail = 64 << 10, 16 << 20

// mostCrashes in a row are made up for, if none has brought a new packet.
const mostCrashes = 3

// strayBytes may be a stranger's, or a writer's trailer. More than that are taken for video.
const strayBytes = 16 << 10

var errUnreadable = errors.New("ffmpeg can read no video in what it sent, which may lack its header, or have that at its end as an MP4 file does")

// Bytes is a stream that the agent receives itself. If its ffmpeg dies, the next is given the same bytes.
type Bytes struct {
	// Lost is told if some pictures could not be made up for.
	Lost func(why error)

	pieces     chan []byte
	ended      error // why there are no more, once pieces is closed
	head, tail []byte
	cut        bool // some bytes between those have gone

	last    *Packet   // that was given, without its Data
	seeking time.Time // since when the present ffmpeg has been on its way to that
	crashes int
}

// Read gives emit each packet of a stream until ctx ends. Once ffmpeg has had all of the stream, it returns why that ended.
func (b *Bytes) Read(ctx context.Context, from io.Reader, emit func(Packet)) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	b.pieces = make(chan []byte, 256)
	go b.receive(ctx, from)
	var whole bool
	err := probing(func(probe []string) error {
		for {
			input := slices.Concat(probe, []string{"-copyts", "-i", "pipe:0"})
			err := Source{}.run(ctx, input, func(life context.Context, stdin io.Writer) { whole = b.feed(life, stdin) }, func(p Packet) { b.pass(p, emit) })
			if err != ffmpeg.ErrCrashed || !b.rewind() {
				return err
			}
		}
	})
	if !b.seeking.IsZero() && err != ffmpeg.ErrCrashed {
		b.Lost(ffmpeg.ErrCrashed)
	}
	if b.last == nil && len(b.head) > strayBytes && ctx.Err() == nil {
		b.Lost(errUnreadable)
	}
	if whole && (err == io.EOF || b.last != nil) {
		return b.ended
	}
	return err
}

func (b *Bytes) receive(ctx context.Context, from io.Reader) {
	defer close(b.pieces)
	for buffer := make([]byte, 64<<10); b.ended == nil; {
		var n int
		n, b.ended = from.Read(buffer)
		select {
		case b.pieces <- bytes.Clone(buffer[:n]):
		case <-ctx.Done():
			b.ended = context.Cause(ctx)
		}
	}
}

// feed reports whether ffmpeg has had the stream to its end.
func (b *Bytes) feed(life context.Context, stdin io.Writer) bool {
	stdin.Write(b.head)
	stdin.Write(b.tail)
	for {
		select {
		case piece, more := <-b.pieces:
			if !more {
				return true
			}
			b.keep(piece)
			stdin.Write(piece)
		case <-life.Done():
			return false
		}
	}
}

func (b *Bytes) keep(piece []byte) {
	room := min(len(piece), keptHead-len(b.head))
	b.head, b.tail = append(b.head, piece[:room]...), append(b.tail, piece[room:]...)
	if over := len(b.tail) - keptTail; over > 0 {
		b.tail, b.cut = b.tail[over:], true
	}
}

// rewind follows a crash, and reports whether another ffmpeg is to be tried.
func (b *Bytes) rewind() bool {
	b.crashes++
	if b.last != nil {
		b.seeking = time.Now()
	}
	return b.crashes <= mostCrashes
}

// pass leaves out the packets that the last ffmpeg has given.
func (b *Bytes) pass(p Packet, emit func(Packet)) {
	const patience = 3 * time.Second
	switch last := b.last; {
	case b.seeking.IsZero():
	case p.Sum == last.Sum && p.DTS == last.DTS:
		b.seeking = time.Time{}
		return
	case p.DTS <= last.DTS && time.Since(b.seeking) < patience: // after a cut, timestamps that are only a count never come to the last one's
		return
	default:
		b.seeking, p.Lost = time.Time{}, true
		b.Lost(ffmpeg.ErrCrashed)
	}
	if b.last != nil && b.last.Format.Unordered == p.Format.Unordered && (p.DTS > b.last.DTS || !p.Lost) {
		p.Format = b.last.Format // it is the same writer's
	}
	emit(p)
	p.Data = nil
	b.last, b.crashes = &p, 0
}
