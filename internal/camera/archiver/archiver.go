// Package archiver keeps a source's own video in a directory, and sends it on to a store in the uplink's spare room.
// Whatever becomes of the disk or the store, it never makes the live picture wait.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Config says what to record, and where.
type Config struct {
	Dir    string
	Camera string
	Basis  client.Basis // the source's
	Codec  client.Codec // the layers'
	Store  *archive.S3  // nil for none
	// Unchecked is the source's: see source.Source.
	Unchecked bool
	// Keep, if set, is the age at which a piece is deleted from Dir. With a Store, it also waits until that has it.
	Keep time.Duration
	// Notes, if set, is a folder of this machine that stays when Dir is swapped for another.
	Notes string
	// Publisher, if set, returns the one that an upload must give way to, or nil.
	Publisher func() *client.Publisher
	Log       *slog.Logger
	// Siblings, if set, are other processes that record in Dir too.
	Siblings Siblings

	// MostQueued, if set, is a fleet's bound on the bytes that wait for the disk, in place of 1 GiB.
	MostQueued int

	fleet                          *Fleet // that it is one of, if any
	polls, walks, backlogs, wholes turns  // that one's
}

const (
	// flushEvery bounds what a crash costs: a frame waits for two flushes at most, and then for the disk.
	flushEvery = 400 * time.Millisecond
	// mostQueued bytes wait for a disk that is full or stalled, each unit counting for unitOverhead more than its own.
	mostQueued, unitOverhead = 256 << 20, 256
	// mostQueuedInAll bounds a fleet, whose cameras share one disk, and would all lose their live pictures if memory ran out.
	mostQueuedInAll = 1 << 30
	// A unit's telemetry is known by locateAfter, and may be forgotten by the time that a stalled disk goes on.
	locateAfter = 2 * time.Second
	// closePatience is how long Close waits for the disk, and then for the store.
	closePatience = 10 * time.Second
)

// Archiver records one camera. It is a source.Observer.
type Archiver struct {
	Config
	vetting
	writer
	began        time.Time
	disk         *disk
	uploader     *uploader         // nil without a store
	ownAllowance *verify.Allowance // an agent's
	proofreading atomic.Bool
	unfetched    time.Time // when the store last failed to give a piece for checking
	life         context.Context
	stop         context.CancelFunc
	closing      chan struct{}
	written      chan struct{} // closed once all is
	complain     rate.Sometimes
	meanwhile    func()        // if set, what run goes on doing while the disk fails
	inAll        *atomic.Int64 // queued, by all in its fleet
	yielding     atomic.Bool   // another process is to send the rest
	tended       atomic.Bool   // its folder has been claimed once, so its chores may begin

	// These are for a fleet: see rest.go.
	awake      atomic.Bool // it has a writer
	keepsPlace atomic.Bool
	schedules  [schedules]schedule
	lookedAt   time.Time
	vetted     int64 // the inventory's stockings, by then

	mu         sync.Mutex
	live       func() *client.Publisher // the newest connection's, in a fleet
	queue      []unit
	queued     int       // bytes, with those being written
	unsavedAt  time.Time // when the oldest of those came
	holding    bool      // some of those that it no longer counts wait for a later flush
	located    int       // of the queue's units
	limit      int
	malformed  bool      // the last picture was
	judged     bool      // the last unit is, with no word from the live decoder
	keyframes  [16]int64 // the last ones' ticks
	vouchedAt  time.Time // the live decoder last found a picture whole
	dropping   bool
	dropped    int
	layerLost  error
	layerAfter archive.Cause   // for the layer's next frame
	connection int             // the newest
	ended      <-chan struct{} // that one's
	keys       map[int]string  // the IDs of the connections' stream keys
	unkept     int             // frames that came, and that no file could be made of
	unencoded  int             // pictures that came with no such video, and no layer to keep instead
}

// Start fails if the directory is another agent's or can never be written. It waits for no store, nor long for a disk.
func Start(c Config) (*Archiver, error) { return start(c, new(atomic.Int64)) }

func start(c Config, inAll *atomic.Int64) (*Archiver, error) {
	if err := token.CheckCamera(c.Camera); err != nil {
		return nil, err
	}
	a := &Archiver{Config: c, began: time.Now(), limit: mostQueued, inAll: inAll, closing: make(chan struct{}), written: make(chan struct{})}
	a.complain.Interval, a.disk = time.Minute, newDisk(c)
	if c.Store != nil {
		a.uploader = newUploader(a.disk)
	}
	a.life, a.stop = context.WithCancel(context.Background())
	a.awake.Store(true)
	if c.fleet == nil {
		a.ownAllowance = verify.NewAllowance(agentsAllowance)
	}
	claimed := make(chan error, 1)
	go func() {
		err := a.disk.claim()
		if a.refuses(err) && time.Since(a.began) < time.Second {
			a.stop()
			claimed <- err
			a.finish()
			return
		}
		rests := a.rest()
		if claimed <- nil; a.fleet == nil {
			go a.tendAlone(a.life)
		}
		if !rests {
			a.run(a.life)
		}
	}()
	select {
	case err := <-claimed:
		if err != nil {
			return nil, err
		}
	case <-time.After(time.Second):
	}
	return a, nil
}

// refuses reports whether a start fails for an error. A fleet's directory was checked as it began, so there a camera's video waits for the disk.
func (a *Archiver) refuses(err error) bool {
	return errors.Is(err, errTaken) || a.fleet == nil && a.isMistake(err)
}

// Unit implements source.Observer.
func (a *Archiver) Unit(id source.ID, u ingest.Unit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if id.Connection < a.connection && !isOpen(u.Ended) {
		return
	}
	next := unit{Unit: u, basis: string(a.Basis), streamKey: a.keys[id.Connection], connection: id.Connection, ticks: id.Ticks}
	if u.Key {
		copy(a.keyframes[1:], a.keyframes[:])
		a.keyframes[0] = id.Ticks
	}
	if a.Basis == client.Capture { // until its first report
		next.basis = string(client.Arrival)
	}
	if id.Connection > a.connection {
		if next.beside = isOpen(a.ended); !next.beside {
			next.after = archive.Source
		}
	}
	next.reencoded, next.damaged, a.judged = u.Transcoded, u.Garbled, u.Untimed || u.Transcoded
	if u.Untimed {
		next.untimed, next.called = true, u.Arrived.Add(-u.Awaited).Sub(a.began)
	}
	if u.Anew {
		next.after = archive.Source
	}
	if id.Connection >= a.connection {
		a.connection, a.ended = id.Connection, u.Ended
	}
	a.enqueue(next)
}

// Picture implements source.Observer.
func (a *Archiver) Picture(p source.Picture) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !p.Damaged && !p.Malformed && !p.Bare {
		a.vouch(p.ID.Connection, p.ID.Ticks)
	}
	news := !a.malformed || slices.Contains(a.keyframes[:], p.ID.Ticks) // the cutter takes a keyframe for a repair
	if p.Malformed && news && !p.Bare && !a.judged && p.ID.Connection == a.connection && !a.dropping {
		a.enqueue(unit{Unit: ingest.Unit{PTS: time.Duration(p.ID.Ticks) * 100 * time.Microsecond / 9}, verdict: true, connection: a.connection})
	}
	a.malformed = p.Malformed
	if !p.Bare || p.ID.Connection < a.connection {
		return
	}
	if a.Codec != client.H264 {
		a.unencoded++
		a.fleet.noteLoss()
		a.complain.Do(func() { a.Log.Error("nothing is being recorded", "because", ErrNeedsH264) })
	}
}

// Frame implements camera.LayerRecorder.
func (a *Archiver) Frame(f camera.Reencoded) {
	a.mu.Lock()
	defer a.mu.Unlock()
	next := unit{Unit: f.Unit, basis: string(a.Basis), reencoded: true, damaged: f.Damaged, feared: f.Doubted, connection: f.Connection}
	next.untimed, next.called, next.stated = !f.Called.IsZero(), f.Called.Sub(a.began), f.Interval
	next.receipt = receiptOf(f, a.began)
	if f.Connection > a.connection {
		next.after, a.layerAfter = cmp.Or(a.layerAfter, archive.Source), ""
		a.connection, a.ended = f.Connection, nil
	}
	a.enqueue(next)
}

// Lost implements camera.LayerRecorder.
func (a *Archiver) Lost(why error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Log.Error("the recording lacks some of the source's pictures", "because", why)
	a.fleet.noteLoss()
	a.layerLost, a.layerAfter = fmt.Errorf("the recording lacks some pictures, since %w", why), archive.Restart
}

// ErrNeedsH264 says why a source cannot be recorded.
var ErrNeedsH264 = errors.New("this source gives the agent no compressed video that MP4 can hold; add --codec h264, and its top layer is recorded instead")

func (a *Archiver) enqueue(u unit) {
	size := u.size()
	full := func(queued, limit int) bool { return queued+size > limit || a.dropping && queued > limit/2 }
	if full(a.queued, a.limit) || full(int(a.inAll.Load()), cmp.Or(a.MostQueued, mostQueuedInAll)) {
		if !a.dropping {
			a.Log.Error("the recording has a hole from now on, since the disk is full or too slow; the live picture goes on")
		}
		a.dropping = true
		a.dropped++
		a.fleet.noteLoss()
		return
	}
	if a.dropping {
		a.dropping, u.after = false, archive.Disk
	}
	// The two clocks are read again if we were paused between them, which would look like a step.
	for now := (time.Time{}); time.Since(now) > 50*time.Millisecond; {
		now = time.Now()
		u.epoch = now.Round(0).Add(-now.Sub(a.began))
		now = now.Round(0)
	}
	if u.arrived = u.Arrived.Sub(a.began) - u.Held; !u.untimed {
		u.called = u.arrived - u.Awaited
	}
	if a.queued == 0 {
		a.unsavedAt = time.Now()
	}
	u.queuedAt = time.Since(a.began)
	defer a.wake()
	a.queue, a.queued = append(a.queue, u), a.queued+size
	a.inAll.Add(int64(size))
	for ; u.arrived-a.queue[a.located].arrived > locateAfter; a.located++ {
		a.queue[a.located].locate()
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Close finishes the last piece, and gives the store a moment. It fails if any frame is not on the disk.
func (a *Archiver) Close() error {
	defer a.stop()
	a.mu.Lock()
	close(a.closing)
	if !a.awake.Swap(true) {
		go func() {
			if a.disk.place.mayBeCovered() {
				a.run(a.life)
			} else {
				a.finish()
			}
		}()
	}
	a.mu.Unlock()
	if !a.awaitWritten() {
		a.fleet.noteLoss()
		return errors.New("the end of the recording is lost, since the disk is full or has stalled")
	}
	if a.ownsFolder() && !a.yielding.Load() {
		a.proofreadLast()
	}
	if a.uploader != nil && a.ownsFolder() && !a.yielding.Load() {
		if a.disk.shared.Load() {
			a.disk.outdated.Store(true)
		}
		a.uploader.drain(closePatience)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	lacks := func(frames int, why error) error {
		if frames == 0 {
			return nil
		}
		return fmt.Errorf("the recording lacks %d frames, since %w", frames, why)
	}
	var hidden error
	if a.disk.hidden.Load() > 0 {
		hidden = errHidden
	}
	return errors.Join(hidden, a.layerLost, lacks(a.dropped, errDisk), lacks(a.unkept, errUnkept), lacks(a.unencoded, ErrNeedsH264))
}

// awaitWritten reports whether every frame is. It waits for as long as a backlog shrinks.
func (a *Archiver) awaitWritten() bool {
	for {
		before, _ := a.unwritten()
		select {
		case <-a.written:
			return true
		case <-time.After(closePatience):
		}
		if left, holding := a.unwritten(); left >= before || left == 0 {
			return left == 0 && !holding
		}
	}
}

func (a *Archiver) unwritten() (bytes int, holding bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.queued, a.holding
}

var errDisk = errors.New("the disk was full or too slow; steadycast recording list says when")
