package recording

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// maxParts bounds the search for a free name.
const maxParts = 10_000

// Files is where a recording goes: flight.mkv, and after each Next flight-2.mkv
// and so on. It writes only to files that it made, so no recording is lost to it.
type Files struct {
	name string
	part int
	file *os.File
	made bool // it is no pipe or device
	used bool
}

// Create makes the first file.
func Create(name string) (*Files, error) {
	f := &Files{name: name, part: 1}
	var err error
	if old, _ := os.Stat(name); old != nil && old.Mode()&(fs.ModeNamedPipe|fs.ModeCharDevice) != 0 {
		f.file, err = os.OpenFile(name, os.O_WRONLY, 0)
		return f, err
	}
	// Even an empty one is refused: it may be another's, which still waits for its picture.
	if f.file, err = createNew(name); errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s exists already; move it away, or give --save another name", name)
	}
	f.made = true
	return f, err
}

func createNew(name string) (*os.File, error) {
	return os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
}

func (f *Files) Write(data []byte) (int, error) {
	f.used = true
	return f.file.Write(data)
}

func (f *Files) rewrite(header []byte) error {
	if !f.made {
		return nil
	}
	_, err := f.file.WriteAt(header, 0)
	return err
}

// Next ends the file, begins another, and returns its name.
func (f *Files) Next() (string, error) {
	if !f.made {
		return "", fmt.Errorf("the camera changed its codec, and %s can hold only one", f.name)
	}
	extension := filepath.Ext(f.name)
	for {
		f.part++
		name := fmt.Sprintf("%s-%d%s", strings.TrimSuffix(f.name, extension), f.part, extension)
		file, err := createNew(name)
		if errors.Is(err, fs.ErrExist) && f.part < maxParts {
			continue
		} else if err != nil {
			return "", err
		}
		err = f.Close()
		f.file, f.used = file, false
		return name, err
	}
}

// Close ends the file. One that got no video is removed, so that it does not stand in the way of another try.
func (f *Files) Close() error {
	own, _ := f.file.Stat()
	err := cmp.Or(Sync(f.file), f.file.Close())
	if named, _ := os.Lstat(f.file.Name()); f.made && !f.used && os.SameFile(own, named) && named.Size() == 0 {
		os.Remove(f.file.Name())
	}
	return err
}

// Sync makes a file and its name outlast a loss of power. A pipe or a terminal needs nothing.
func Sync(file interface {
	Name() string
	Stat() (fs.FileInfo, error)
	Sync() error
}) error {
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	err := file.Sync()
	if dir, unread := os.Open(filepath.Dir(file.Name())); unread == nil {
		_ = dir.Sync() // not every system syncs a directory
		dir.Close()
	}
	return err
}
