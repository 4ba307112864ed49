package webhook

import (
	"os"
	"path/filepath"
	"time"

	"github.com/steadycast/steadycast/internal/server/durable"
)

// fileName has the format's version in it, so that no version overwrites another's.
const fileName = "events-1.json"

// pulseName is an empty file, whose date says when the relay last ran.
const pulseName = "pulse"

// File is a Ledger's durable.Copy: a JSON list of its Events.
type File struct {
	ledger *Ledger
	file   durable.File
	saved  Cursor
	pulse  string
	loaded bool
}

// NewFile returns the one in a directory.
func NewFile(directory string, l *Ledger) *File {
	return &File{ledger: l, file: durable.File{Path: filepath.Join(directory, fileName), Merges: true}, pulse: filepath.Join(directory, pulseName)}
}

// Load enters each Event that is whole in the Ledger, as Recalled.
func (f *File) Load() error {
	if pulse, err := os.Stat(f.pulse); err == nil && !f.loaded {
		f.ledger.lastRan.Store(pulse.ModTime().UnixMilli())
	}
	f.saved, f.loaded = Cursor{}, true
	events, err := durable.ReadList[Event](&f.file, "id")
	for i := range events {
		events[i].Recalled = f.ledger.run
	}
	f.ledger.Merge(events...)
	return err
}

// Save replaces the file, if the Ledger has changed.
func (f *File) Save() error {
	defer f.beat()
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

// beat may fail. That only has states said again after a restart.
func (f *File) beat() {
	if os.Chtimes(f.pulse, time.Time{}, time.Now()) != nil {
		_ = os.WriteFile(f.pulse, nil, 0o600)
	}
}

// Unread is as in durable.Copy.
func (f *File) Unread() bool { return f.file.Unread() }
