package archiver

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sort"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/archive"
)

// uploader sends finished pieces to the store, oldest first. It keeps no record of that: the store is asked.
type uploader struct {
	*disk
	store   *archive.S3
	pacer   *pacer
	failing atomic.Bool
}

func newUploader(d *disk) *uploader {
	p := &pacer{publisher: d.Publisher, began: time.Now()}
	return &uploader{disk: d, pacer: p, store: d.Store.Through(p.wrap)}
}

func (u *uploader) run(ctx context.Context) {
	const often, seldom = 100 * time.Millisecond, 5 * time.Second
	complain, report := &rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	var compared time.Time
	for wait := time.Duration(0); sleep(ctx, wait); {
		var err error
		// Each upload vouches for those before it, so it must not follow a loss at the store unnoticed.
		if _, unsent := u.split(); len(unsent) > 0 || time.Since(compared) > time.Minute {
			if err = u.compare(ctx, compared.IsZero()); err == nil {
				compared = time.Now()
			}
		}
		if err == nil {
			err = errors.Join(u.makeRoom(ctx), u.sendNext(ctx))
		}
		length := u.backlog()
		failed := u.failing.Swap(err != nil)
		switch {
		case ctx.Err() != nil:
		case err != nil:
			wait = min(max(often, 2*wait), seldom)
			complain.Do(func() {
				u.Log.Warn("the store has not taken the recording, which waits on the disk", "waiting", length, "why", err)
			})
		case failed:
			wait, complain = 0, &rate.Sometimes{Interval: time.Minute}
			u.Log.Info("the store is taking the recording again", "waiting", length)
		case length > 0:
			if wait = 0; length > time.Minute {
				report.Do(func() {
					u.Log.Info("uploading the recording in the uplink's spare room", "waiting", length)
				})
			}
		default:
			wait = often
		}
	}
}

func (u *uploader) backlog() (length time.Duration) {
	_, unsent := u.split()
	for _, p := range unsent {
		length += p.Length
	}
	return length
}

// compare goes on from the newest piece that the store has, be that further on than we knew, as at first, or
// further back, as when it has come back with an old disk. It looks back in steps that double.
func (u *uploader) compare(ctx context.Context, first bool) (err error) {
	pieces, unsent := u.split()
	if first {
		pieces = slices.Concat(pieces, unsent)
	}
	lacks := func(i int) bool {
		var has bool
		if err == nil {
			has, err = u.stored(ctx, pieces[i])
		}
		return !has
	}
	had, lacked := len(pieces)-1, len(pieces)
	for step := 1; had >= 0 && lacks(had); step *= 2 {
		had, lacked = max(-1, had-step), had
	}
	lacked = had + 1 + sort.Search(lacked-had-1, func(i int) bool { return lacks(had + 1 + i) })
	if err == nil && len(pieces) > 0 {
		u.sendFrom(pieces[0].rank + lacked)
	}
	return err
}

// stored reports whether the store has a piece now. If its copy has another size, that counts only if ours is the damaged one.
func (u *uploader) stored(ctx context.Context, p *kept) (bool, error) {
	size, err := u.store.Size(ctx, u.Camera, p.Piece)
	if err != nil || size < 0 {
		return false, err
	}
	if size == p.Size {
		return true, nil
	}
	data, err := archive.Read(ctx, archive.Dir(u.Dir), u.Camera, p.Piece)
	return err == nil && archive.Verify(p.Piece, data) != nil, nil // one that cannot be read is for send to report
}

// sendNext uploads the oldest piece that is waiting, and passes over any that is not there to send.
func (u *uploader) sendNext(ctx context.Context) error {
	_, unsent := u.split()
	for _, p := range unsent {
		err := u.send(ctx, p)
		if err != nil && !errors.Is(err, errUnreadable) {
			return err
		}
		if u.sendFrom(p.rank + 1); err == nil {
			break
		}
	}
	return nil
}

var errUnreadable = errors.New("a piece of the recording cannot be read from the disk, so the store lacks it")

func (u *uploader) send(ctx context.Context, p *kept) error {
	data, err := archive.Read(ctx, archive.Dir(u.Dir), u.Camera, p.Piece)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		u.Log.Warn(errUnreadable.Error(), "from", archive.Time{Time: p.Start}, "why", err)
		return errUnreadable
	} else if err != nil {
		return err
	}
	if err := archive.Verify(p.Piece, data); err != nil { // most of it may still play
		u.Log.Error("uploading it as it is", "though", err)
	}
	return u.store.Put(ctx, u.Camera, p.Piece, data)
}

// makeRoom deletes the oldest pieces while the disk is short of room, each just after the store has said that it has it.
func (u *uploader) makeRoom(ctx context.Context) error {
	for p, sent := u.oldest(); sent && u.short(); p, sent = u.oldest() {
		has, err := u.stored(ctx, p)
		if err == nil && !has {
			err = u.send(ctx, p)
		}
		if errors.Is(err, errUnreadable) {
			u.forget(p)
			continue
		}
		if err == nil {
			err = u.remove(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// drain waits a while for the store to have everything, unless it is failing.
func (u *uploader) drain(patience time.Duration) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if length := u.backlog(); length == 0 {
			return
		} else if u.failing.Load() || time.Since(began) > patience {
			u.Log.Warn("the store lacks the end of the recording, which is sent when the agent next runs, or by steadycast recording upload", "waiting", length)
			return
		}
	}
}

// Upload sends the store every piece of a camera's that it lacks, for a directory whose agent has stopped. It returns how many that was.
func Upload(ctx context.Context, c Config) (sent int, err error) {
	u := &uploader{disk: newDisk(c), store: c.Store}
	defer u.close()
	if _, err := os.Stat(u.path("")); err != nil {
		return 0, err
	}
	if err := u.claim(); errors.Is(err, errTaken) {
		return 0, errors.New("an agent is recording that camera there; stop it first, or give it --store")
	} else if err != nil {
		return 0, err
	}
	if _, err := u.recover(); err != nil {
		return 0, err
	}
	var skipped error
	_, pieces := u.split()
	for _, p := range pieces {
		has, err := u.stored(ctx, p)
		if err == nil && !has {
			if err = u.send(ctx, p); err == nil {
				sent++
			}
		}
		if errors.Is(err, errUnreadable) {
			skipped = err
		} else if err != nil {
			return sent, err
		}
	}
	return sent, skipped
}
