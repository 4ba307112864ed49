package archiver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// memory is one camera's bucket.
type memory struct {
	objects map[string][]byte
	// fault is asked before each request.
	fault func(method string, p archive.Piece) error
}

func newMemory() *memory {
	return &memory{map[string][]byte{}, func(string, archive.Piece) error { return nil }}
}

func (m *memory) Cameras(context.Context) ([]string, error) { return []string{name}, nil }

func (m *memory) keys() []string { return slices.Sorted(maps.Keys(m.objects)) }

func (m *memory) Pieces(_ context.Context, _ string, from time.Time) iter.Seq2[archive.Piece, error] {
	return func(yield func(archive.Piece, error) bool) {
		if err := m.fault("LIST", archive.Piece{}); err != nil {
			yield(archive.Piece{}, err)
			return
		}
		for _, key := range m.keys() {
			p, _ := archive.ParseKey(key)
			if p.Size = int64(len(m.objects[key])); !p.Start.Before(from) && !yield(p, nil) {
				return
			}
		}
	}
}

func (m *memory) Open(_ context.Context, _ string, p archive.Piece) (io.ReadCloser, error) {
	data, has := m.objects[p.Key()]
	if !has {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(data)), m.fault("GET", p)
}

func (m *memory) Size(_ context.Context, _ string, p archive.Piece) (int64, error) {
	data, has := m.objects[p.Key()]
	if err := m.fault("HEAD", p); err != nil || has {
		return int64(len(data)), err
	}
	return -1, nil
}

func (m *memory) Put(_ context.Context, _ string, p archive.Piece, data []byte) error {
	err := m.fault("PUT", p)
	if err == nil {
		m.objects[p.Key()] = bytes.Clone(data)
	}
	return err
}

func (m *memory) PutIfAbsent(ctx context.Context, camera string, p archive.Piece, data []byte) error {
	if m.objects[p.Key()] != nil {
		return errors.New("precondition failed")
	}
	return m.Put(ctx, camera, p, data)
}

func (m *memory) MarkUnchecked(_ context.Context, _ string, p archive.Piece, _ bool) error {
	return m.fault("PUT", p)
}

// uploaderTo returns one that has taken stock, as at the start of a run.
func (r *rig) uploaderTo(m *memory) *uploader {
	r.takeStock()
	return &uploader{disk: r.disk, store: m}
}

// step gives each of an uploader's two loops one turn.
func (u *uploader) step(ctx context.Context) (busy bool, err error) {
	cleared, kept := u.clearNext(ctx)
	sent, err := u.sendNext(ctx)
	return cleared || sent, errors.Join(err, kept)
}

// work lets an uploader do all that it can. It is for a test in a bubble.
func (r *rig) work(u *uploader, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(second) {
		_, err := u.step(r.Context())
		u.failing.Store(err != nil)
	}
}

// flight records three pieces, and returns them with their bytes.
func (r *rig) flight() (pieces []*kept, sound map[string][]byte) {
	r.send(plain().units, nil)
	r.stop()
	pieces, _ = r.lists()
	sound = map[string][]byte{}
	for _, p := range pieces {
		sound[p.Key()] = testkit.Must(os.ReadFile(r.path(p.Key())))
	}
	return pieces, sound
}

func flipped(data []byte) []byte {
	data = bytes.Clone(data)
	data[len(data)/2] ^= 1
	return data
}

func (r *rig) flip(key string) {
	r.check(os.WriteFile(r.path(key), flipped(testkit.Must(os.ReadFile(r.path(key)))), 0))
}

func (m *memory) PutFile(ctx context.Context, camera string, p archive.Piece, file *io.SectionReader) error {
	return m.Put(ctx, camera, p, testkit.Must(io.ReadAll(file)))
}
