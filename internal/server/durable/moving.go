package durable

import (
	"errors"
	"os"
)

// Moving is a Copy that takes in an earlier one, of the same thing in another folder. That is deleted once all of it has been saved here.
type Moving struct {
	Copy
	From   Copy // nil once it is gone
	Folder string
	whole  bool
}

// Load loads both.
func (m *Moving) Load() error {
	err := m.Copy.Load()
	if m.From == nil {
		return err
	}
	earlier := m.From.Load()
	m.whole = earlier == nil
	return errors.Join(err, earlier)
}

// Save saves only the new one.
func (m *Moving) Save() error {
	if err := m.Copy.Save(); err != nil || m.From == nil || !m.whole {
		return err
	}
	m.From = nil
	return os.RemoveAll(m.Folder)
}
