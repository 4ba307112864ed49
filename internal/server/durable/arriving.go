package durable

import (
	"io"
	"io/fs"
	"os"
	"runtime"
	"time"
)

// stalledAfter is how long a copy may add nothing before it is taken to be over.
const stalledAfter = 10 * time.Minute

// arriving is a file that somebody else has written, and may still be writing. It is held open, since the next save takes its name.
type arriving struct {
	file      *os.File
	known     fs.FileInfo
	changedAt time.Time
}

func (a *arriving) hold(path string) {
	if a.release(); runtime.GOOS == "windows" { // where an open file cannot be replaced
		return
	}
	if file, err := os.Open(path); err == nil {
		a.file = file
		a.note()
	}
}

func (a *arriving) note() {
	a.known, _ = a.file.Stat()
	a.changedAt = time.Now()
}

func (a *arriving) release() {
	if a.file != nil {
		a.file.Close()
	}
	*a = arriving{}
}

func (a *arriving) grown() bool {
	if a.file == nil {
		return false
	}
	if now, err := a.file.Stat(); err == nil && (a.known == nil || now.Size() != a.known.Size()) {
		return true
	}
	if time.Since(a.changedAt) > stalledAfter {
		a.release()
	}
	return false
}

// readAgain gives it to read if it has grown. An error only says that more is to come.
func (a *arriving) readAgain(read func(io.Reader) error) {
	if a.grown() {
		if a.note(); a.known != nil {
			_ = read(io.NewSectionReader(a.file, 0, a.known.Size()))
		}
	}
}
