package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// File is one that is read, and then replaced. If it is damaged, it is moved aside instead. If it could not be opened, it is left alone.
type File struct {
	Path string
	// Merges says that its reader may be given several files in one Read: a backup that is still being copied in, and the file itself.
	Merges   bool
	arriving arriving
	inUse    bool // it has been read or written
	unopened error
	damaged  bool
	known    fs.FileInfo // as it was last read or written; nil if there was none
}

// Unread reports whether the file may have what this process has not seen, or lack what it wrote, as when a backup has been put back.
func (f *File) Unread() bool {
	return f.arriving.grown() || f.replaced()
}

func (f *File) replaced() bool {
	now, _ := os.Stat(f.Path)
	if f.unopened != nil || now == nil || f.known == nil {
		return f.unopened != nil || now != nil || f.known != nil
	}
	return now.Size() != f.known.Size() || !now.ModTime().Equal(f.known.ModTime())
}

func (f *File) note() {
	f.known, _ = os.Stat(f.Path)
	f.inUse = true
}

// Append adds to the file.
func (f *File) Append(write func(io.Writer) error) error {
	out, err := os.OpenFile(f.Path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer f.note()
	return errors.Join(write(out), out.Sync(), out.Close())
}

// Read gives the file, if there is one, to read, which is to take what it can and return an error if that is not all.
func (f *File) Read(read func(io.Reader) error) error {
	if f.arriving.readAgain(read); f.Merges && f.inUse && f.replaced() {
		f.arriving.hold(f.Path)
	}
	f.note()
	in, err := os.Open(f.Path)
	if f.unopened = nil; errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if f.unopened = err; err != nil {
		return err
	}
	defer in.Close()
	err = read(in)
	if f.damaged = err != nil; f.damaged {
		return fmt.Errorf("%s is damaged, and will be kept beside its successor: %w", f.Path, err)
	}
	return nil
}

// Replace is as the function, and makes the file's folder.
func (f *File) Replace(write func(io.Writer) error) error {
	if f.unopened != nil {
		return f.unopened
	}
	defer f.note()
	if err := os.MkdirAll(filepath.Dir(f.Path), 0o700); err != nil {
		return err
	}
	if !f.damaged {
		return Replace(f.Path, write)
	}
	// The damaged one stays in place until what was salvaged of it is on the disk.
	salvaged := f.Path + ".salvaged"
	if err := Replace(salvaged, write); err != nil {
		return err
	}
	if err := os.Rename(f.Path, f.Path+".damaged-"+time.Now().UTC().Format("20060102T150405.000")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.damaged = false
	return errors.Join(os.Rename(salvaged, f.Path), SyncDir(filepath.Dir(f.Path)))
}
