package ingest

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// A pipe or a connection can outlast its writer, and the next may have another format.

var (
	errAnotherWriter = errors.New("another writer has begun")
	errStrayed       = errors.New("its stream broke off, and what followed could not all be read")
)

// oneWriter passes on a link's pieces until its container has given way to another stream.
type oneWriter struct {
	follows  bool // another
	link     pieces
	follower container.Follower
	kept     []byte // what may be the other's
	end      int64  // of those, in the stream
	heard    time.Time
	// strayed, if set, is called once for each long run of bytes that are neither the container's nor the start of another stream.
	strayed func()
	told    bool
	heldAt  time.Time // when the last were the container's
}

func (w *oneWriter) next() (piece, error) {
	if _, proved := w.follower.Another(); proved {
		return piece{}, errAnotherWriter
	}
	p, err := w.link()
	w.follower.Lossy = w.follower.Lossy || p.lost
	w.follower.Write(p.data, time.Since(w.heard) > container.Pause)
	w.kept, w.end, w.heard = append(w.kept, p.data...), w.end+int64(len(p.data)), time.Now()
	if w.strays() && err == nil {
		return p, errStrayed
	}
	at, proved := w.follower.Another()
	if w.kept = w.kept[max(0, len(w.kept)-int(min(w.end-at, MaxUnit))):]; proved {
		p.data = p.data[:max(0, len(p.data)-len(w.kept))]
	}
	return p, err
}

// strays reports whether the container has been lost for so long that the link should be read anew.
func (w *oneWriter) strays() bool {
	const trailer, patience = 16 << 10, 15 * time.Second
	strayed := w.follower.Strayed()
	if strayed == 0 || w.strayed == nil {
		w.told, w.heldAt = false, w.heard
		return false
	}
	if strayed > trailer && !w.told && !w.follower.Lossy { // a link's losses show in the next unit
		w.told = true
		w.strayed()
	}
	return strayed > trailer && w.heard.Sub(w.heldAt) > patience
}

// readPlain reads what each writer sends.
func (s *Stream) readPlain(next pieces, datagrams bool) error {
	for link, follows := (&rereader{link: next}), false; ; follows = true {
		w := oneWriter{follows: follows}
		if err := s.readWriter(link, &w, datagrams); err != errAnotherWriter {
			return err
		}
		link.unread(piece{data: w.kept})
		s.newWriter()
	}
}

func (s *Stream) newWriter() {
	s.Link.Note(func(h *tap.Heard) { h.NewWriter = time.Now() })
	if s.format != nil {
		s.format = new(*s.format)
	}
}

// rereader is a link whose pieces can be put back.
type rereader struct {
	link  pieces
	again []piece
}

// unread returns the pieces from those on.
func (r *rereader) unread(read ...piece) pieces {
	r.again = append(read, r.again...)
	return r.next
}

func (r *rereader) next() (p piece, err error) {
	if len(r.again) == 0 {
		return r.link()
	}
	p, r.again = r.again[0], r.again[1:]
	return p, nil
}
