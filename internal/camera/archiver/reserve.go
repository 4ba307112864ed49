package archiver

import (
	"os"
	"path/filepath"
)

// The reserve is a file that holds room on the disk. When that fills, it is given up a
// little at a time, so that video goes on being synced while somebody answers the log.
const (
	reserveShare = 20 // it is one part in so many of the disk
	mostReserve  = 256 << 20
	reserveStep  = 1 << 20
)

func (d *disk) reservePath() string { return filepath.Join(d.Dir, ".reserve") }

// leastFree is the room below which a disk of that size is short of it.
func leastFree(size uint64) uint64 { return min(1<<30, size/10) }

// short counts the room that the reserve lacks, or one that was used would never have it back.
func (d *disk) short() bool { return d.shortAt(d.path("")) }

func (d *disk) shortAt(folder string) (is bool) {
	d.polls.take(func() {
		free, size := space(folder)
		_, lacks := d.reserve(size)
		is = free < leastFree(size)+uint64(lacks) || fewInodes(folder)
	})
	return is
}

// reserve returns how many bytes it has, and how many more it should have on a disk of that size.
func (d *disk) reserve(size uint64) (has, lacks int64) {
	if info, err := os.Stat(d.reservePath()); err == nil {
		has = info.Size()
	}
	return has, max(0, int64(min(size/reserveShare, mostReserve))-has)
}

// growReserve adds a little to it, unless that would leave the disk short. The recording goes on without one.
func (d *disk) growReserve() {
	free, size := space(d.Dir)
	if free < leastFree(size)/2 {
		d.saidShort.Do(func() { d.Log.Warn("the recording's disk is nearly full", "free_mb", free/1e6) })
	}
	has, lacks := d.reserve(size)
	more := min(lacks, 8*reserveStep)
	if more <= 0 || free < leastFree(size)+uint64(more) {
		return
	}
	file, err := os.OpenFile(d.reservePath(), os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return
	}
	defer file.Close()
	if allocate(file, has+more) != nil {
		_, _ = file.WriteAt(make([]byte, min(more, reserveStep)), has)
	}
}

// spendReserve frees some of it, or returns false if none is left.
func (d *disk) spendReserve() bool {
	info, err := os.Stat(d.reservePath())
	if err != nil || info.Size() == 0 {
		return false
	}
	d.saidFull.Do(func() {
		d.Log.Error("the recording's disk is full, and its reserve is being used up; make room", "left_mb", info.Size()/1e6)
	})
	return os.Truncate(d.reservePath(), max(0, info.Size()-reserveStep)) == nil
}

// withReserve repeats a step for as long as it lacks room, and the reserve has some.
func (d *disk) withReserve(step func() error) error {
	err := step()
	for isFull(err) && d.spendReserve() {
		err = step()
	}
	return err
}
