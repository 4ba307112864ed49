// Package share keeps links to one camera for a span of time, and the record of who downloaded which recording.
//
// Both are objects in the store's archive.SharedFolder, which every relay reads, so relays need not agree among
// themselves. No object is ever changed or deleted, and so no write that arrives late can undo another:
//
//	links/v1/ID/grant.json           what a link allows
//	links/v1/ID/revoked.json         if it has been revoked
//	links/v1/ID/unmade.json          if it was refused after all, and nobody has its text
//	makers/v1/MAKER/EXPIRES-ID.json  empty; a person's links, by the hash of their name
//	downloads/v1/AGE/AGE-CAMERA.RANDOM.json  one clip that was sent
//
// docs/reference/collaboration-api.md describes the format.
package share

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/mounted"
	"github.com/steadycast/steadycast/internal/server/durable"
)

const (
	version   = 1
	mostBytes = 64 << 10 // of an object
	// mostDiskCalls bounds the goroutines that a disk which hangs can hold.
	mostDiskCalls = 256
)

// Store is an archive.SharedFolder.
type Store interface {
	// Put returns nil once an object will outlast a crash. Nobody ever sees a part of one.
	Put(ctx context.Context, key string, data []byte) error
	// PutOnce is Put, but leaves an object that has the key already.
	PutOnce(ctx context.Context, key string, data []byte) error
	// Get returns the first bytes of an object.
	Get(ctx context.Context, key string, most int64) ([]byte, error)
	// List returns the first keys in and below a folder that sort after one. They are relative to that folder.
	List(ctx context.Context, folder, after string, most int) ([]string, error)
}

// In returns the shared folder of a store of recordings.
func In(recordings archive.Store) Store {
	if s3, ok := recordings.(*archive.S3); ok {
		return s3.Shared()
	}
	return OnDisk(FolderIn(string(recordings.(archive.Dir)), ""), func() error { return nil })
}

// FolderIn returns the shared folder of a directory of recordings. note is as in a mounted.Disk.
func FolderIn(root, note string) *mounted.Disk {
	return &mounted.Disk{Path: filepath.Join(root, archive.SharedFolder), Lasting: true, Note: note}
}

// OnDisk returns the Store in such a folder. Until the folder has been seen, it fails unless isNew returns nil.
func OnDisk(folder *mounted.Disk, isNew func() error) Store {
	return dir{filepath.Dir(folder.Path), folder, isNew, semaphore.NewWeighted(mostDiskCalls)}
}

// versioned is the start of every object.
type versioned struct {
	Version int `json:"version"`
}

func write(ctx context.Context, s Store, key string, object any) error {
	data, err := json.Marshal(object)
	if err != nil {
		return err
	}
	return s.Put(ctx, key, data)
}

// dir is the Store of a directory of recordings, which may be a share that hangs.
type dir struct {
	root  string
	disk  *mounted.Disk
	isNew func() error
	calls *semaphore.Weighted
}

const unfinished = ".unfinished"

// onDisk leaves a call behind when ctx ends, since nothing can interrupt one.
func onDisk[T any](ctx context.Context, d dir, call func() (T, error)) (none T, _ error) {
	if err := d.calls.Acquire(ctx, 1); err != nil {
		return none, err
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer d.calls.Release(1)
		err := d.check()
		if err == nil {
			result, err = call()
			err = cmp.Or(d.check(), err) // the disk may have gone meanwhile
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// check fails if what is missing may only be out of reach.
func (d dir) check() error {
	_, err := os.Stat(d.root)
	err = cmp.Or(d.disk.Check(), err)
	if seen, _ := d.disk.Seen(); err != nil || seen {
		return err
	}
	if err = d.isNew(); err != nil && d.disk.Check() == nil {
		if seen, _ := d.disk.Seen(); seen { // a peer has made it meanwhile
			return nil
		}
	}
	return err
}

func (d dir) path(key string) string {
	return filepath.Join(d.root, archive.SharedFolder, filepath.Clean(filepath.FromSlash("/"+key)))
}

func (d dir) Put(ctx context.Context, key string, data []byte) error {
	return d.put(ctx, key, data, os.Rename)
}

func (d dir) PutOnce(ctx context.Context, key string, data []byte) error {
	return d.put(ctx, key, data, func(own, name string) error {
		os.Link(own, name) // which replaces nothing, but not every file system has it
		if _, err := os.Lstat(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return os.Rename(own, name)
	})
}

// put flushes the name of an object that was there already too, since whoever wrote it may have died before that.
func (d dir) put(ctx context.Context, key string, data []byte, publish func(own, name string) error) error {
	_, err := onDisk(ctx, d, func() (any, error) {
		name := d.path(key)
		own := name + unfinished + rand.Text() // another relay may be writing the same key
		if err := os.MkdirAll(filepath.Dir(name), 0o770); err != nil {
			return nil, err
		}
		defer os.Remove(own)
		err := create(own, data)
		if err == nil {
			err = publish(own, name)
		}
		for above := name; err == nil && above != filepath.Clean(d.root); {
			above = filepath.Dir(above)
			err = durable.SyncDir(above)
		}
		return nil, err
	})
	return err
}

// create lets the group read too, since relays on several machines may be different users.
func create(name string, data []byte) error {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o660)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return cmp.Or(err, file.Sync(), file.Close())
}

func (d dir) Get(ctx context.Context, key string, most int64) ([]byte, error) {
	return onDisk(ctx, d, func() ([]byte, error) {
		file, err := os.Open(d.path(key))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(io.LimitReader(file, most))
	})
}

func (d dir) List(ctx context.Context, folder, after string, most int) ([]string, error) {
	return onDisk(ctx, d, func() (keys []string, err error) {
		err = fs.WalkDir(os.DirFS(d.path(folder)), ".", func(key string, entry fs.DirEntry, err error) error {
			switch {
			case key == "." && errors.Is(err, fs.ErrNotExist):
				return nil
			case err != nil || key == ".":
				return err
			case len(keys) == most:
				return fs.SkipAll
			case entry.IsDir() && key+"0" <= after: // which sorts just after all that is in it
				return fs.SkipDir
			case !entry.IsDir() && key > after && !strings.Contains(key, unfinished):
				keys = append(keys, key)
			}
			return ctx.Err()
		})
		return keys, err
	})
}
