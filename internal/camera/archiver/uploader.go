package archiver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
)

// bucket is what an uploader needs of an [archive.S3].
type bucket interface {
	archive.Store
	Size(ctx context.Context, camera string, p archive.Piece) (int64, error)
	Put(ctx context.Context, camera string, p archive.Piece, data []byte) error
	PutFile(ctx context.Context, camera string, p archive.Piece, file *io.SectionReader) error
	PutIfAbsent(ctx context.Context, camera string, p archive.Piece, data []byte) error
	MarkUnchecked(ctx context.Context, camera string, p archive.Piece, unchecked bool) error
}

// uploader sends finished pieces to the store, oldest first, and deletes those that may go. It keeps no record of that: the store is asked.
type uploader struct {
	*disk
	store   bucket
	failing atomic.Bool
	answers atomic.Bool // the store did, at its last review
	refused time.Time   // when a piece last failed, unless the store has taken one since

	began, compared, probed, expired, marked time.Time
	old                                      []*kept       // expired, and yet to be deleted
	sendWait, clearWait                      time.Duration // after failures
	saidUnsent, saidWaiting, saidKept        time.Time
	saidUnlisted                             rate.Sometimes
}

func newUploader(d *disk) *uploader {
	if d.fleet != nil {
		return &uploader{disk: d, store: d.fleet.store, began: time.Now()}
	}
	p := newPacer(func() client.Room { return roomOf(d.Publisher) })
	return &uploader{disk: d, store: d.Store.Through(p.wrap)}
}

// An uploader looks for work often, and after failures ever more seldom.
const often, seldom = 100 * time.Millisecond, 5 * time.Second

// backOff returns the wait after a failure. One that is a piece's own is no reason to hold up the next.
func backOff(wait time.Duration, own bool) time.Duration {
	if own {
		return 0
	}
	return min(max(often, 2*wait), seldom)
}

func (u *uploader) run(ctx context.Context) {
	u.began = time.Now()
	go u.keepClearing(ctx)
	repeat(ctx, u.sendStep)
}

// keepClearing runs beside the uploads, since a piece is read back before it is deleted, and the uplink must not idle meanwhile.
func (u *uploader) keepClearing(ctx context.Context) { repeat(ctx, u.clearStep) }

// maySay allows a line a minute, and fewer if many of a fleet's cameras have the same to say.
func (u *uploader) maySay(last *time.Time) bool {
	if time.Since(*last) < time.Minute || u.fleet != nil && !u.fleet.logRation.Allow() {
		return false
	}
	*last = time.Now()
	return true
}

func (u *uploader) needsReview() bool {
	return u.failing.Load() || !u.answers.Load() || u.owesMarks()
}

func (u *uploader) owesMarks() bool { return u.read.Load() != u.told.Load() }

func (u *uploader) sendStep(ctx context.Context) time.Duration {
	busy, err := u.sendNext(ctx)
	return u.outcome(ctx, busy, err)
}

// outcome logs that of a step, and returns the wait for the next.
func (u *uploader) outcome(ctx context.Context, busy bool, err error) time.Duration {
	unreadable := errors.Is(err, errUnreadable)
	failed := u.failing.Swap(err != nil && !unreadable)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		if u.sendWait = backOff(u.sendWait, unreadable); u.maySay(&u.saidUnsent) {
			u.Log.Warn("the store has not taken the recording, which waits on the disk", "waiting", u.backlog(), "why", err)
		}
	case failed && (busy || u.backlog() == 0), busy && !u.saidUnsent.IsZero() && u.fleet != nil:
		if !u.saidUnsent.IsZero() {
			u.Log.Info("the store is taking the recording again", "waiting", u.backlog())
		}
		u.sendWait, u.saidUnsent = 0, time.Time{}
	case busy:
		if u.sendWait = 0; u.backlog() > time.Minute && u.maySay(&u.saidWaiting) {
			u.Log.Info("uploading the recording in the uplink's spare room", "waiting", u.backlog())
		}
	default:
		u.sendWait = often
	}
	return u.sendWait
}

func (u *uploader) clearStep(ctx context.Context) time.Duration {
	switch busy, err := u.clearNext(ctx); {
	case err != nil && ctx.Err() == nil:
		u.clearWait = u.unreleased(err, u.clearWait, &u.saidKept)
	case busy:
		u.clearWait = 0
	default:
		u.clearWait = often
	}
	return u.clearWait
}

// unreleased logs why a piece stays, and returns the next wait.
func (u *uploader) unreleased(err error, wait time.Duration, said *time.Time) time.Duration {
	if u.maySay(said) {
		u.Log.Warn("the store has not given back a piece, which stays on the disk", "why", err)
	}
	return backOff(wait, errors.Is(err, archive.ErrArchived) || errors.Is(err, archive.ErrCorrupt))
}

// prepare finds what the store lacks, and brings its marks up to date. A mark that fails holds up no piece.
func (u *uploader) prepare(ctx context.Context) error {
	err := u.review(ctx)
	u.answers.Store(err == nil)
	if err == nil && (time.Since(u.marked) > seldom || u.owesMarks()) {
		u.marked = time.Now()
		if unmarked := u.updateMarks(ctx); u.next() == nil {
			return unmarked
		}
	}
	return err
}

// sendNext sends a piece, or returns false if none is due.
func (u *uploader) sendNext(ctx context.Context) (busy bool, err error) {
	err = u.prepare(ctx)
	p := u.next()
	if err != nil || p == nil {
		return false, err
	}
	put, err := u.send(ctx, p)
	if err != nil {
		u.refused = time.Now()
	} else if put && !u.refused.IsZero() {
		u.excuse()
	}
	return true, p.tried(err)
}

// excuse is for when the store has taken a piece after failing. Those that were put off may not have been at fault, so each has one more try at once.
func (u *uploader) excuse() {
	u.refused = time.Time{}
	all, _ := u.lists()
	for _, p := range all {
		if !p.due() && !p.excused.Swap(true) {
			p.retryAt.Store(nil)
		}
	}
}

// clearNext deletes a piece, or returns false if none is due.
func (u *uploader) clearNext(ctx context.Context) (busy bool, err error) {
	if !u.answers.Load() {
		return false, nil
	}
	p := u.spare()
	if p == nil {
		return false, nil
	}
	return true, p.tried(u.release(ctx, p))
}

// tried puts off a piece that keeps failing, so that it holds up no other.
func (p *kept) tried(err error) error {
	const tries, rest = 3, 30 * time.Second
	if err == nil {
		p.failures.Store(0)
	} else if failures := p.failures.Add(1); failures >= tries {
		p.putOff(rest * time.Duration(min(failures-tries+1, 20)))
	} else if errors.Is(err, archive.ErrOnItsWay) { // another's turn tells a thin link from a piece that is stuck
		p.putOff(rest)
	}
	return err
}

func (p *kept) putOff(by time.Duration) { p.retryAt.Store(new(time.Now().Add(by))) }

func (p *kept) due() bool {
	at := p.retryAt.Load()
	return at == nil || time.Now().After(*at)
}

// firstInTurn returns the oldest piece that is ready, or nil. Those that have been put off come last, or enough of them would always have one due.
func firstInTurn(pieces []*kept, ready func(*kept) bool) (putOff *kept) {
	for _, p := range pieces {
		if !ready(p) {
			continue
		} else if p.retryAt.Load() == nil {
			return p
		}
		putOff = cmp.Or(putOff, p)
	}
	return putOff
}

// next returns the piece to send, or nil.
func (u *uploader) next() *kept {
	_, unsent := u.lists()
	if p := firstInTurn(unsent, (*kept).due); p != nil {
		return p
	}
	if len(unsent) > 0 && !u.refused.IsZero() && time.Since(u.refused) > time.Minute { // the store may have been at fault, and have mended
		return slices.MinFunc(unsent, func(a, b *kept) int { return cmp.Compare(a.failures.Load(), b.failures.Load()) })
	}
	return nil
}

// spare returns a piece that has been sent, and is too old or in the way, or nil. A fleet makes room for all its cameras: see keepRoom.
func (u *uploader) spare() (p *kept) {
	if len(u.old) == 0 && time.Since(u.expired) > u.expireEvery() {
		u.old, u.expired = u.expiring(u.began), time.Now()
	}
	for len(u.old) > 0 {
		if p, u.old = u.old[0], u.old[1:]; u.mayGo(p) {
			return p
		}
	}
	if all, _ := u.lists(); len(all) > 0 && u.fleet == nil && u.short() {
		return u.inTheWay(nil)
	}
	return nil
}

func (u *uploader) mayGo(p *kept) bool { return p.due() && u.isSent(p) }

// inTheWay returns the piece to delete for room, beside some that are going already, or nil.
func (u *uploader) inTheWay(going map[*kept]bool) *kept {
	all, _ := u.lists()
	if p := firstInTurn(all, func(p *kept) bool { return !going[p] && u.mayGo(p) }); p != nil {
		return p
	} else if p = longestForbidden(all); !going[p] {
		return p
	}
	return nil
}

// longestForbidden returns the piece whose reading was refused longest ago, unless any has just been. The keys may have been at fault, and new video needs its room.
func longestForbidden(pieces []*kept) (first *kept) {
	var longest time.Duration
	for _, p := range pieces {
		if at := p.forbiddenAt.Load(); at != nil && time.Since(*at) < seldom {
			return nil
		} else if at != nil && time.Since(*at) > longest {
			first, longest = p, time.Since(*at)
		}
	}
	return first
}

func (u *uploader) backlog() (length time.Duration) {
	_, unsent := u.lists()
	for _, p := range unsent {
		length += p.Length
	}
	return length
}

// review finds what the store lacks. It reads the whole list now and then, and at once if the oldest or the newest piece that was sent has gone.
// While the store is away it fails, so that no piece is blamed for that.
func (u *uploader) review(ctx context.Context) error {
	all, _ := u.lists()
	if len(all) == 0 {
		return nil
	}
	if u.compared.IsZero() || time.Since(u.compared) > reviewEvery(len(all)) {
		return u.compare(ctx, all)
	}
	if u.next() == nil && !u.failing.Load() && time.Since(u.probed) < time.Minute {
		return nil
	}
	ends := []*kept{all[0]}
	for _, p := range slices.Backward(all[1:]) {
		if u.isSent(p) {
			ends = append(ends, p)
			break
		}
	}
	for _, p := range ends {
		size, err := u.store.Size(ctx, u.Camera, p.Piece)
		if err != nil && !errors.Is(err, fs.ErrPermission) || size < 0 && u.isSent(p) {
			return u.compare(ctx, all)
		}
	}
	u.probed = time.Now()
	return nil
}

// compare takes a piece for sent if the store lists it with its size. That is never enough to delete it.
func (u *uploader) compare(ctx context.Context, all []*kept) error {
	listed := map[*kept]bool{}
	for p, err := range u.store.Pieces(ctx, u.Camera, all[0].Start) {
		if errors.Is(err, fs.ErrPermission) {
			u.saidUnlisted.Do(func() {
				u.Log.Warn("the store refuses to list the recording, so what it loses is noticed late; allow its keys ListBucket", "why", err)
			})
			u.compared, u.probed = time.Now(), time.Now()
			return nil
		} else if err != nil {
			return err
		}
		if p.Start.After(all[len(all)-1].Start) {
			break
		}
		if i, has := slices.BinarySearchFunc(all, &kept{Piece: p}, oldestFirst); has && all[i].Key() == p.Key() {
			listed[all[i]] = !all[i].suspect.Load()
		}
	}
	u.sortOut(func(p *kept) bool { return listed[p] })
	u.compared, u.probed = time.Now(), time.Now()
	return nil
}

// drain waits a while for the store to have everything, unless it is failing.
func (u *uploader) drain(patience time.Duration) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if known, length := !u.outdated.Load() && u.stocked.Load(), u.backlog(); known && length == 0 && !u.owesMarks() {
			return
		} else if u.failing.Load() || time.Since(began) > patience {
			u.Log.Warn("the store lacks the end of the recording, which is sent when the agent next runs, or by steadycast recording upload", "waiting", length)
			return
		}
	}
}
