package recording

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// ErrStalled is returned by Close if the reader of a pipe has stopped reading.
var ErrStalled = errors.New("the recording's end is not saved, since its reader has stopped reading")

// pipe is an output that another program reads. A disk comes back in the end, but that may never.
type pipe struct {
	out    io.Writer
	pieces atomic.Int64 // that it has taken
	linger func() bool  // or nil
}

// asPipe returns nil if out is a file on a disk.
func asPipe(out io.Writer) *pipe {
	switch f := out.(type) {
	case *Files:
		if !f.made {
			return &pipe{out: out}
		}
	case *os.File:
		if info, err := f.Stat(); err == nil && !info.Mode().IsRegular() {
			return &pipe{out: out}
		}
	}
	return nil
}

// Write goes piece by piece, so that a slow reader can be told from one that has stopped.
func (p *pipe) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, 16<<10) {
		n, err := p.out.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		p.pieces.Add(1)
	}
	return written, nil
}

// await reports whether done was closed before the reader had stalled for too long.
func (p *pipe) await(done <-chan struct{}) bool {
	const patience, lingering = 10, 60 // seconds, counted one by one, so that a pause of this process is only one
	for idle, before := 0, p.pieces.Load(); idle < patience || idle < lingering && p.linger != nil && p.linger(); idle++ {
		select {
		case <-done:
			return true
		case <-time.After(time.Second):
		}
		if now := p.pieces.Load(); now != before {
			idle, before = -1, now
		}
	}
	return false
}
