package webhook

import (
	"path/filepath"

	"github.com/steadycast/steadycast/internal/server/durable"
)

// fileName has the format's version in it, so that no version overwrites another's.
const fileName = "events-1.json"

// File is a Ledger's durable.Copy: a JSON list of its Events.
type File struct {
	ledger *Ledger
	file   durable.File
	saved  Cursor
}

// NewFile returns the one in a directory.
func NewFile(directory string, l *Ledger) *File {
	return &File{ledger: l, file: durable.File{Path: filepath.Join(directory, fileName)}}
}

// Load enters each Event that is whole in the Ledger, as Recalled.
func (f *File) Load() error {
	f.saved = Cursor{}
	events, err := durable.ReadList[Event](&f.file, "id")
	for i := range events {
		events[i].Recalled = f.ledger.run
	}
	f.ledger.Merge(events...)
	return err
}

// Save replaces the file, if the Ledger has changed.
func (f *File) Save() error {
	if f.ledger.Changes(f.saved).Next == f.saved {
		return nil
	}
	events, b := durable.Records[Event]{}, Batch{More: true}
	for b.More {
		b = f.ledger.Changes(b.Next)
		events = append(events, b.Events...)
	}
	err := durable.WriteList(&f.file, events)
	if err == nil {
		f.saved = b.Next
	}
	return err
}

// Unread is as in durable.Copy.
func (f *File) Unread() bool { return f.file.Unread() }
