package webhook

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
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
	next, err := os.OpenFile(f.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err = cmp.Or(json.NewEncoder(next).Encode(events), next.Sync(), next.Close()); err != nil {
		os.Remove(next.Name())
	} else if err = os.Rename(next.Name(), f.path); err == nil {
		f.saved = b.Next
	}
	return err
}
