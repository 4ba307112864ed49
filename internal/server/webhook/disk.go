package webhook

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/steadycast/steadycast/internal/server/durable"
)

// fileName has the format's version in it, so that no version overwrites another's.
const fileName = "events-1.json"

// File is a Ledger's copy on a disk: a JSON list of its Events.
type File struct {
	ledger *Ledger
	path   string
	saved  Cursor
}

// OpenFile loads what a directory has into a Ledger. If that is damaged, it returns an error as well as a File.
func OpenFile(directory string, l *Ledger) (*File, error) {
	f := &File{ledger: l, path: filepath.Join(directory, fileName)}
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	var events []Event
	if err = cmp.Or(err, json.Unmarshal(text, &events)); err == nil {
		l.Merge(events...)
	}
	return f, err
}

// Save replaces the file, if the Ledger has changed.
func (f *File) Save() error {
	if f.ledger.Changes(f.saved).Next == f.saved {
		return nil
	}
	events, b := []Event{}, Batch{More: true}
	for b.More {
		b = f.ledger.Changes(b.Next)
		events = append(events, b.Events...)
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	err := durable.Replace(f.path, func(w io.Writer) error { return json.NewEncoder(w).Encode(events) })
	if err == nil {
		f.saved = b.Next
	}
	return err
}
