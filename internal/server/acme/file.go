package acme

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/steadycast/steadycast/internal/server/durable"
)

const allNames, firstName = "all-names.pem", "first-name.pem"

// syncEvery is how often files are looked at, in case one was lost or could not be written.
const syncEvery = 10 * time.Second

// keepFiles has a goroutine of its own, so that a disk which hangs holds up no renewal. It ends once renewals have.
func (k *Keeper) keepFiles(loaded chan<- struct{}, renewed <-chan struct{}) {
	k.syncFiles()
	k.loadFormer()
	close(loaded)
	for running := true; running; k.syncFiles() {
		select {
		case _, running = <-renewed:
		case <-time.After(syncEvery):
		}
	}
}

// loadFormer takes those of other folders that are valid for any of the names.
func (k *Keeper) loadFormer() {
	for _, s := range k.former {
		file, _ := os.ReadFile(s.path) // most have only one of the two
		if c, err := parseCertificate(file); err == nil && time.Now().Before(c.ends()) && slices.ContainsFunc(k.all.names, func(name string) bool { return c.covers(name) }) {
			s.adopt(c)
		}
	}
}

func (k *Keeper) syncFiles() {
	var failures []error
	for _, s := range k.slots() {
		failures = append(failures, k.syncFile(s))
	}
	err := errors.Join(failures...)
	if wasUnsaved := k.unsaved.Swap(err != nil); err != nil && !wasUnsaved {
		k.log.Error("a certificate is only in memory, so a restart would need the authority", "error", err)
	}
}

// syncFile leaves the slot and its file with the newer of their certificates. But a newer file may be that of
// a process with other settings, as in a reload. It is then left alone, and does not replace one that fits.
func (k *Keeper) syncFile(s *slot) error {
	onDisk, err := os.ReadFile(s.path)
	held := s.held.Load()
	if held != nil && bytes.Equal(onDisk, held.file) {
		return nil
	}
	var found *certificate
	if err == nil {
		found, err = parseCertificate(onDisk)
	}
	if err == nil && k.fits(held, s.names...) && !k.fits(found, s.names...) && found.obtained.After(held.obtained) {
		return nil
	}
	if err == nil && s.adopt(found) {
		return nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.unreadable.Do(func() {
			k.log.Warn("a certificate's file cannot be used, and will be replaced", "file", s.path, "error", err)
		})
	}
	if held := s.held.Load(); held != nil {
		return save(s.path, held.file)
	}
	return nil
}

// save takes a lock, since a gateway has two processes during an upgrade.
func save(path string, file []byte) error {
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("locking %s: %w", dir, err)
	}
	defer lock.Close()
	return durable.Replace(path, func(w io.Writer) error {
		_, err := w.Write(file)
		return err
	})
}
