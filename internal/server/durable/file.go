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

// File is one that is read once, and then replaced. If it could not be read whole, it is moved aside instead of being overwritten.
type File struct {
	Path    string
	damaged bool
}

// Read gives the file, if there is one, to read, which is to take what it can and return an error if that is not all.
func (f *File) Read(read func(io.Reader) error) error {
	in, err := os.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		defer in.Close()
		err = read(in)
	}
	if f.damaged = err != nil; f.damaged {
		return fmt.Errorf("%s: %w", f.Path, err)
	}
	return nil
}

// Replace is as the function, and makes the file's folder.
func (f *File) Replace(write func(io.Writer) error) error {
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
