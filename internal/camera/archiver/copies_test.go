package archiver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

var errAway = errors.New("the store is away")

func TestTheLastSoundCopyIsNeverDeletedOrReplaced(t *testing.T) {
	t.Parallel()
	plain()
	for rule, spoil := range map[string]func(r *rig, m *memory, key string){
		"the store has lost a piece from the middle": func(_ *rig, m *memory, key string) { delete(m.objects, key) },
		"it has damaged one, at the same size":       func(_ *rig, m *memory, key string) { m.objects[key] = flipped(m.objects[key]) },
		"it is empty, and away as pieces expire": func(_ *rig, m *memory, _ string) {
			clear(m.objects)
			m.fault = func(string, archive.Piece) error { return errAway }
		},
		"the disk has damaged one": func(r *rig, _ *memory, key string) { r.flip(key) },
		"and the store is without its volume for a while": func(r *rig, m *memory, key string) {
			r.flip(key)
			volume := m.objects
			m.objects, m.fault = nil, func(method string, _ archive.Piece) error {
				if method == "PUT" && m.objects == nil {
					m.objects = volume
					return fs.ErrNotExist
				}
				return nil
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, m := newRig(t), newMemory()
			pieces, sound := r.flight()
			u := r.uploaderTo(m)
			r.work(u, 10*second)
			spoil(r, m, pieces[1].Key())
			r.Keep = second
			r.work(u, time.Minute)
			m.fault = newMemory().fault
			r.work(u, 10*time.Minute)
			if left := r.piecesIn(os.DirFS(r.path(""))); len(left) > 0 || !maps.EqualFunc(m.objects, sound, bytes.Equal) {
				t.Errorf("%s: %d pieces are left on the disk, or the store's %d are not the three sound ones", rule, len(left), len(m.objects))
			}
		})
	}
}

func TestNoPieceVouchesForAnotherOrHoldsItUp(t *testing.T) {
	t.Parallel()
	plain()
	for _, tc := range []struct {
		rule  string
		fault func(m *memory, method string, p archive.Piece) error
		want  int
	}{
		{"the bucket is emptied during an upload", func(m *memory, method string, p archive.Piece) error {
			if method == "PUT" && p.Number == 3 {
				clear(m.objects)
			}
			return nil
		}, 3},
		{"keys that may not list are refused whatever is missing", func(m *memory, method string, p archive.Piece) error {
			if method != "PUT" && m.objects[p.Key()] == nil {
				return fs.ErrPermission
			}
			return nil
		}, 3},
		{"one piece is always refused", func(_ *memory, _ string, p archive.Piece) error {
			if p.Number == 1 {
				return errAway
			}
			return nil
		}, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, m := newRig(t), newMemory()
			r.flight()
			m.fault = func(method string, p archive.Piece) error { return tc.fault(m, method, p) }
			if r.work(r.uploaderTo(m), 2*time.Minute); len(m.objects) != tc.want {
				t.Errorf("%s: the store has %v", tc.rule, m.keys())
			}
		})
	}
}

func TestADamagedPieceIsUploadedByKeysThatMayNotList(t *testing.T) {
	t.Parallel()
	r, m := newRig(t), newMemory()
	pieces, sound := r.flight()
	key := pieces[1].Key()
	r.check(os.WriteFile(r.path(key), flipped(sound[key]), 0))
	m.fault = func(method string, p archive.Piece) error {
		if method != "PUT" && m.objects[p.Key()] == nil {
			return fs.ErrPermission
		}
		return nil
	}
	if _, err := r.uploaderTo(m).send(t.Context(), pieces[1]); err != nil || !bytes.Equal(m.objects[key], flipped(sound[key])) {
		t.Errorf("the store has %v, after %v", m.keys(), err)
	}
}

// duplex is a bucket at the end of a link that takes so long for a piece, in either direction.
type duplex struct {
	*memory
	takes time.Duration
}

func (d duplex) PutFile(context.Context, string, archive.Piece, *io.SectionReader) error {
	time.Sleep(d.takes)
	return nil
}

func (d duplex) Open(ctx context.Context, camera string, p archive.Piece) (io.ReadCloser, error) {
	time.Sleep(d.takes)
	return d.memory.Open(ctx, camera, p)
}

func TestReadingBackHoldsUpNoUpload(t *testing.T) {
	t.Parallel()
	units := looped(600)
	synctest.Test(t, func(t *testing.T) {
		r, m := newRig(t), newMemory()
		r.send(units, nil)
		r.stop()
		pieces, _ := r.lists()
		for _, p := range pieces {
			m.objects[p.Key()] = testkit.Must(os.ReadFile(r.path(p.Key())))
			p.suspect.Store(true) // so it is sent all the same
			r.forget(p)
		}
		r.Keep = second
		u := &uploader{disk: r.disk, store: duplex{m, 8 * second}}
		ctx, stop := context.WithCancel(t.Context())
		go u.run(ctx)
		for _, p := range pieces {
			r.disk.add(p)
			time.Sleep(10 * second)
		}
		if all, unsent := r.lists(); len(unsent) > 0 || len(all) > 2 {
			t.Errorf("of %d pieces, %d are unsent and %d are on the disk", len(pieces), len(unsent), len(all))
		}
		stop()
		time.Sleep(time.Minute)
	})
}

func TestPiecesThatAreCopiedInAreSent(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r, old, m := newRig(t), newRig(t), newMemory()
		old.flight()
		old.work(old.uploaderTo(m), 10*second)
		r.pass(time.Minute)
		r.send(plain().units[:50], nil)
		r.stop()
		r.check(os.CopyFS(r.path(""), os.DirFS(old.path(""))))
		r.start(r.Dir)
		r.work(r.uploaderTo(m), 10*second)
		if got := told(t, m, 0, 62*second); got != "h264 0-30, h264 60-62, unknown 30-60" {
			t.Errorf("the store lists %s", got)
		}
	})
}

func TestUploadMendsACopyThatHasTheRightSize(t *testing.T) {
	t.Parallel()
	r, m := newRig(t), newMemory()
	pieces, sound := r.flight()
	m.objects = maps.Clone(sound)
	m.objects[pieces[0].Key()] = flipped(sound[pieces[0].Key()])
	if sent, err := r.uploaderTo(m).sendAll(t.Context()); sent != 1 || err != nil || !maps.EqualFunc(m.objects, sound, bytes.Equal) {
		t.Errorf("it sends %d pieces with %v", sent, err)
	}
}
