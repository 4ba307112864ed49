package camera

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

const (
	// A spool keeps so many of a stream's first bytes, which have any header, and of its last.
	spooledHead, spooledTail = 16 << 10, 32 << 20
	// A keyframe's bytes were read at most so long, and so many more, before ffmpeg told of it.
	toldWithin, readAhead = 3 * time.Second, 512 << 10
	// A spooled chunk counts for so many bytes more than its own.
	chunkOverhead = 64
)

// spool stands between a recorded source and the ffmpeg that reads its format, so that nothing dies with that. The next is given
// the stream's first bytes and its last. Its demuxer finds its way across the cut, and pictures that have been had are passed over.
type spool struct {
	link      *tap.Tap
	observers observers
	chunks    chan []byte
	life      context.Context
	end       context.CancelFunc

	mu    sync.Mutex // held while a decoder is fed
	head  []byte
	tail  []spooled
	bytes int

	// Of a decoder that has crashed, until the next has made up for it: its last picture's timestamp.
	owed bool
	last time.Duration
}

type spooled struct {
	data []byte
	at   time.Time
}

// decodeSpooled starts the first decoder of a stream. It calls hangUp once the last has ended.
func (s Source) decodeSpooled(ctx context.Context, from io.Reader, link *tap.Tap, hangUp func()) (*decoder, error) {
	sp := &spool{link: link, observers: s.observers, chunks: make(chan []byte)}
	sp.life, sp.end = context.WithCancel(ctx)
	context.AfterFunc(sp.life, hangUp)
	go func() {
		defer close(sp.chunks)
		for buffer, err := make([]byte, 64<<10), error(nil); err == nil; {
			var n int
			n, err = from.Read(buffer) // ffmpeg has the better account of why it ends
			select {
			case sp.chunks <- bytes.Clone(buffer[:n]):
			case <-sp.life.Done():
				return
			}
		}
	}()
	s.line.spool = sp
	return sp.decode(ctx, s)
}

// spoolPipe is decodeSpooled for MPEG-TS in a pipe, which any later decoder can join.
func (s Source) spoolPipe(ctx context.Context, pipe *os.File) (*decoder, error) {
	return s.decodeSpooled(ctx, pipe, new(tap.Tap), func() {
		pipe.SetReadDeadline(time.Now())
		time.AfterFunc(handover, func() { pipe.Close() })
	})
}

func (sp *spool) decode(ctx context.Context, s Source) (*decoder, error) {
	s.observers, s.standIn, s.feed, s.spool = sp.observers, "pipe:0", sp.feed, sp
	d, err := s.decode(ctx, sp.link, func(*child) {})
	for err == nil && sp.owed && d.busyness.neverIdled() {
		var p picture
		if p, err = d.next(); err != nil {
			d, err = nil, d.close(err)
		}
		sp.owed = err != nil || p.stamp != sp.last
	}
	if err != nil {
		sp.end()
		s.line.present = nil
	}
	return d, err
}

func (sp *spool) feed(d *decoder, ffmpeg io.Writer) error {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	_, err := ffmpeg.Write(sp.head)
	for _, chunk := range sp.tail {
		_, err = ffmpeg.Write(chunk.data)
	}
	for err == nil {
		select {
		case data, open := <-sp.chunks:
			if !open {
				return nil
			}
			sp.keep(data)
			_, err = ffmpeg.Write(data)
		case <-d.life.Done():
			return nil
		}
	}
	return nil
}

func (sp *spool) keep(data []byte) {
	n := min(len(data), spooledHead-len(sp.head))
	sp.head = append(sp.head, data[:n]...)
	sp.tail, sp.bytes = append(sp.tail, spooled{data[n:], time.Now()}), sp.bytes+len(data)-n+chunkOverhead
	for sp.bytes > spooledTail {
		sp.forget()
	}
}

func (sp *spool) forget() {
	sp.bytes -= len(sp.tail[0].data) + chunkOverhead
	sp.tail[0], sp.tail = spooled{}, sp.tail[1:]
}

// rewind takes a decoder that has crashed, and reports whether another can make up for it.
// Only in MPEG-TS, Matroska and NUT does ffmpeg find its place and its timestamps after a cut.
func (sp *spool) rewind(d *decoder) bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	resumable := slices.ContainsFunc([]string{"\x47", "\x1a\x45\xdf\xa3", "nut/multi"}, func(magic string) bool { return bytes.HasPrefix(sp.head, []byte(magic)) })
	if d == nil || !resumable || d.counter.arrived.IsZero() {
		return false
	}
	d.mu.Lock()
	since := d.keyframeAt.Add(-toldWithin)
	d.mu.Unlock()
	needless, _ := slices.BinarySearchFunc(sp.tail, since, func(chunk spooled, at time.Time) int { return chunk.at.Compare(at) })
	for more := readAhead; needless > 0 && more > 0; more -= len(sp.tail[needless].data) {
		needless--
	}
	for range needless {
		sp.forget()
	}
	sp.owed, sp.last = true, d.counter.theirs
	return true
}

// resumes takes why a decoder has ended, and reports whether the next is to go on with its spool.
func (l *line) resumes(d *decoder, why error) bool {
	if l.spool == nil {
		return false
	}
	if !errors.Is(why, errCrashed) || !l.spool.rewind(d) {
		l.spool.end()
		l.spool = nil
	}
	return l.spool != nil
}

// owes reports, once, whether a crashed decoder's pictures have not been made up for.
func (l *line) owes() (owed bool) {
	if l.spool != nil {
		owed, l.spool.owed = l.spool.owed, false
	}
	return owed
}
