package archiver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Fleet records cameras that come and go, as at a gateway. Each goes on uploading and expiring once it has gone.
type Fleet struct {
	config Config
	queued atomic.Int64
	heard  atomic.Pointer[heardList]
	store  *archive.S3
	pacer  *pacer // for all, since they share one uplink

	complain  rate.Sometimes
	logRation *rate.Limiter
	allowance atomic.Pointer[verify.Allowance] // see Proofread
	places    atomic.Int32                     // see mostPlaces
	floor     floor

	mu      sync.Mutex
	members map[string]*member
	closed  bool
	stop    context.CancelFunc
	refused error // why a connection was last not recorded, or a camera that was yielded lacks video

	yielded   atomic.Bool // see Yield
	yielding  sync.WaitGroup
	lostAt    atomic.Pointer[time.Time]
	freeRatio atomic.Pointer[float64]
}

type member struct {
	archiver    func() (*Archiver, error)
	started     atomic.Pointer[Archiver] // for those who must not wait for it
	connections int
}

// StartFleet takes a Config with no Camera or Publisher, and takes up the cameras that its directory has.
func StartFleet(c Config) (*Fleet, error) {
	f := &Fleet{config: c, members: map[string]*member{}, logRation: rate.NewLimiter(1, 100)}
	f.config.fleet, f.complain.Interval = f, time.Minute
	f.config.polls, f.config.walks = make(turns, pollsAtOnce), make(turns, pollsAtOnce)
	f.config.backlogs, f.config.wholes = make(turns, wholesAtOnce), make(turns, wholesAtOnce)
	if c.Store != nil {
		f.pacer = newPacer(f.room)
		f.store = c.Store.Through(f.pacer.wrapOneOfMany)
	}
	f.floor.lock = flock.New(c.Dir, flock.SetFlag(os.O_RDONLY))
	if err := f.await(f.takeUp); err != nil {
		f.floor.lock.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	f.stop = stop
	go f.findRestored(ctx)
	go f.watchSpace(ctx)
	f.watchFloor(ctx)
	f.startChores(ctx)
	return f, nil
}

// all returns the cameras that have started.
func (f *Fleet) all() []*Archiver {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := make([]*Archiver, 0, len(f.members))
	for _, m := range f.members {
		if a := m.started.Load(); a != nil {
			all = append(all, a)
		}
	}
	return all
}

// await does not wait long for a step, since a stalled disk must cost no live picture. If that fails later, so does Close.
func (f *Fleet) await(step func() error) error {
	const patience = 5 * time.Second
	done := make(chan error, 1)
	go func() { done <- step() }()
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
	}
	f.config.Log.Error("the recording's disk does not answer; video will wait in memory, and the live picture goes on")
	go func() {
		if err := <-done; err != nil {
			f.config.Log.Error("some cameras' recordings are neither uploaded nor deleted", "why", err)
			f.mu.Lock()
			defer f.mu.Unlock()
			f.refused = err
		}
	}()
	return nil
}

// takeUp checks the directory, and starts an Archiver for each camera that it has.
func (f *Fleet) takeUp() error {
	dir := f.config.Dir
	if err := newDisk(f.config).makeDir(dir); f.config.isMistake(err) {
		return err
	} else if err != nil { // each camera keeps trying
		return nil
	}
	if probe, err := os.MkdirTemp(dir, "."); f.config.isMistake(err) {
		return err
	} else if err == nil {
		if os.Remove(probe); f.config.Notes != "" {
			_ = newDisk(f.config).makeDir(f.config.usedPath()) // without it, a missing disk is awaited only if the system names it
		}
	}
	names, err := archive.Dir(dir).Cameras(context.Background())
	if ours, unlockable := f.floor.lock.TryLock(); !ours && unlockable == nil && len(names) > 0 && !f.config.hasMetSiblings() {
		return errTaken
	}
	for _, name := range names {
		if err == nil && token.CheckCamera(name) == nil {
			_, _, err = f.started(name)
		}
	}
	return err
}

// findRestored takes up the cameras whose folders are copied in.
func (f *Fleet) findRestored(ctx context.Context) {
	for sleep(ctx, time.Minute) {
		f.takeUpRest(ctx)
	}
}

func (f *Fleet) takeUpRest(ctx context.Context) {
	names, _ := archive.Dir(f.config.Dir).Cameras(ctx) // each camera tells of a disk that has failed
	for _, name := range names {
		if token.CheckCamera(name) != nil || f.yielded.Load() {
			continue
		}
		if _, _, err := f.started(name); err != nil && err != errClosed {
			f.config.Log.Error("a camera's recording is neither uploaded nor deleted", "camera", name, "why", err)
		}
	}
}

var errClosed = errors.New("the gateway is stopping")

// started returns a camera's Archiver. If that cannot start, the next call tries again.
func (f *Fleet) started(name string) (*member, *Archiver, error) {
	m := f.member(name)
	if m == nil {
		return nil, nil, errClosed
	}
	a, err := m.archiver()
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.members[name] == m {
			delete(f.members, name)
		}
	}
	return m, a, err
}

// member returns nil for a new one, once the fleet is closed.
func (f *Fleet) member(name string) *member {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.members[name] == nil && !f.closed {
		m, c := &member{}, f.config
		c.Camera, c.Log = name, c.Log.With("camera", name)
		f.members[name] = m
		m.archiver = sync.OnceValues(func() (*Archiver, error) {
			a, err := start(c, &f.queued)
			m.started.Store(a)
			return a, err
		})
	}
	return f.members[name]
}

// room returns what all the live pictures leave of the uplink.
func (f *Fleet) room() client.Room {
	room := f.Uplink()
	if f.config.Siblings != nil {
		for _, theirs := range f.config.Siblings.Uplinks() {
			room = leftByBoth(room, theirs)
		}
	}
	return room
}

// Uplink returns what this process's live pictures leave of it.
func (f *Fleet) Uplink() (room client.Room) {
	for _, a := range f.all() {
		if a.awake.Load() {
			a.mu.Lock()
			live := a.live
			a.mu.Unlock()
			room = leftByBoth(room, roomOf(live))
		}
	}
	return room
}

// Connect returns the observer for a camera's new connection, which takes the place of any before once it brings video.
func (f *Fleet) Connect(name string, publisher func() *client.Publisher) (Recorder, error) {
	m, a, err := f.started(name)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.noteLoss()
		f.refused = fmt.Errorf("%s was not recorded: %w", name, err)
		return nil, err
	}
	m.connections++
	return connection{a, m.connections, publisher}, nil
}

// Recorder takes one connection's video, and word of what that has lost.
type Recorder interface {
	source.Observer
	camera.LayerRecorder
}

type connection struct {
	*Archiver
	number    int
	publisher func() *client.Publisher
}

func (c connection) Unit(id source.ID, u ingest.Unit) {
	id.Connection = c.number
	c.Archiver.Unit(id, u)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.number == c.Archiver.connection && c.awake.Load() {
		c.live = c.publisher
	}
}

// Picture passes on only what is known of the source's own video. No layer is recorded in a fleet, whose cameras may rest.
func (c connection) Picture(p source.Picture) {
	p.ID.Connection = c.number
	c.Archiver.Picture(p)
}

// Close closes every camera's Archiver at once.
func (f *Fleet) Close() (all error) {
	defer f.stop()
	f.mu.Lock()
	f.closed = true
	closed := make(chan error, len(f.members))
	for _, m := range f.members {
		go func() {
			a, err := m.archiver()
			if err == nil {
				err = a.Close()
			}
			closed <- err
		}()
	}
	f.mu.Unlock()
	for range cap(closed) {
		all = errors.Join(all, <-closed)
	}
	f.yielding.Wait()
	all = errors.Join(all, f.floor.close())
	f.mu.Lock()
	defer f.mu.Unlock()
	return errors.Join(f.refused, all)
}
