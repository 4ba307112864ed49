// Package pipe reads a named pipe or standard input, in the same way on every system.
package pipe

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// look is how often a silent pipe is checked for a stop, or for another pipe with its name.
const look = 50 * time.Millisecond

// IsStandardInput reports whether a file's name stands for that.
func IsStandardInput(name string) bool { return name == "/dev/stdin" || name == "/dev/fd/0" }

// Pipe stays open from one Reader to the next, since a writer is killed if it writes while nobody reads.
type Pipe struct {
	name string
	file os.FileInfo

	mu     sync.Mutex
	fd     descriptor
	closed bool
	ahead  []byte // has been peeked at
}

// Open does not wait for a writer.
func Open(name string) (*Pipe, error) {
	file, err := os.Stat(name)
	if err != nil {
		return nil, err
	}
	fd, err := openDescriptor(name)
	if err != nil {
		return nil, err
	}
	return &Pipe{name: name, file: file, fd: fd}, nil
}

// Close hangs up on the writer.
func (p *Pipe) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed {
		p.closed = true
		p.fd.close()
	}
}

// Stale reports whether the pipe has been closed, or another file has its name.
func (p *Pipe) Stale() bool {
	named, err := os.Stat(p.name)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.closed || err == nil && !os.SameFile(named, p.file)
}

// Peek returns up to so many of the next bytes, and leaves them to be read. It does not wait.
func (p *Pipe) Peek(most int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if more := most - len(p.ahead); more > 0 && !p.closed {
		read := make([]byte, more)
		n, _ := p.fd.read(read)
		p.ahead = append(p.ahead, read[:n]...)
	}
	return p.ahead[:min(most, len(p.ahead))]
}

// read waits for so long at most.
func (p *Pipe) read(b []byte, wait time.Duration) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.ahead) > 0 {
		n := copy(b, p.ahead)
		p.ahead = p.ahead[n:]
		return n, nil
	}
	if p.closed {
		return 0, os.ErrClosed
	}
	p.fd.await(wait)
	return p.fd.read(b)
}

// Reader gives what one writer puts in a pipe. It ends once that writer has closed the pipe, or the pipe is empty and Stale.
type Reader struct {
	pipe                    *Pipe
	closed, draining, ended atomic.Bool
}

// Reader is for a pipe that has something to read.
func (p *Pipe) Reader() *Reader { return &Reader{pipe: p} }

func (r *Reader) Read(b []byte) (int, error) {
	for !r.closed.Load() && !r.ended.Load() {
		last, wait := r.draining.Load(), look
		if last {
			wait = 0
		}
		if n, err := r.pipe.read(b, wait); n > 0 || err != nil {
			r.ended.Store(err != nil)
			return n, err
		}
		if last || r.pipe.Stale() {
			break
		}
	}
	return 0, io.EOF
}

// Ended reports whether the writer has closed the pipe.
func (r *Reader) Ended() bool { return r.ended.Load() }

// Drain ends the Reader after what the pipe holds.
func (r *Reader) Drain() { r.draining.Store(true) }

// Close ends the Reader, and leaves the pipe open.
func (r *Reader) Close() error {
	r.closed.Store(true)
	return nil
}
