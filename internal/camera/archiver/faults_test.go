package archiver

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

var seeds = flag.Uint64("seeds", 12, "how many mixtures of faults to try")

// ordeal is an agent, its disk and its store, among faults. Frame n is taken at n times tick from dusk.
type ordeal struct {
	*rig
	luck     *rand.Rand
	bucket   *memory
	uploader *uploader
	backup   string
	fill     func(bool) // if set, fills the disk to its last byte, or makes room again

	next                          int           // frame
	waiting                       []int         // in the source's link, while the agent is paused
	owed                          map[int]bool  // frames that arrived, and have no excuse to be missing
	paused, full, refused, filled time.Duration // until when
	began                         time.Duration
}

const tick = 100 * ms

// numbered is the least that passes for a JPEG.
func numbered(n int) []byte {
	return binary.BigEndian.AppendUint32([]byte("\xff\xd8\xff\xc0\x00\x08\x08\x00\x10\x00\x10\x00"), uint32(n))
}

func (o *ordeal) restart(dir string) {
	o.disk = newDisk(Config{Dir: dir, Camera: name, Keep: 20 * second, Log: slog.New(slog.DiscardHandler)})
	o.sync = func(*os.File) error {
		if o.now < o.full {
			return syscall.ENOSPC
		}
		return nil
	}
	o.check(o.claim())
	o.cutter = cutter{cause: archive.Restart, last: testkit.Must(o.recover())}
	o.uploader, o.waiting, o.began, o.paused = o.uploaderTo(o.bucket), nil, o.now, 0
}

func (o *ordeal) kill() {
	o.close()
	last := o.next - len(o.waiting)
	for n := last - int(second/tick); n < last; n++ {
		delete(o.owed, n)
	}
}

func (o *ordeal) film() {
	if o.waiting, o.next = append(o.waiting, o.next), o.next+1; o.now >= o.paused {
		for _, n := range o.waiting {
			o.owed[n] = true
			o.cutter.add(unit{Unit: ingest.Unit{Codec: ingest.MJPEG, Key: true, NoDTS: true, Data: numbered(n), PTS: time.Duration(n) * tick}, arrived: o.now, epoch: dusk, basis: "arrival"})
		}
		if o.waiting = nil; o.now%flushEvery == 0 {
			o.take(o.flush(o.now))
			if err := o.save(); o.now >= o.full {
				o.check(err)
			}
			_, err := o.uploader.step(o.Context())
			o.uploader.failing.Store(err != nil)
		}
	}
	time.Sleep(tick)
	if o.now += tick; o.now == o.filled {
		o.fill(false)
	}
}

// twice returns the keys of the pieces that are sound both on the disk and in the store, so that either copy may be destroyed.
func (o *ordeal) twice() []string {
	return slices.DeleteFunc(o.bucket.keys(), func(key string) bool {
		p, _ := archive.ParseKey(key)
		ours, _ := os.ReadFile(o.path(key))
		return archive.Verify(p, ours) != nil || archive.Verify(p, o.bucket.objects[key]) != nil
	})
}

func (o *ordeal) strike() {
	a, twice := time.Duration(1+o.luck.IntN(15))*2*second, o.twice()
	calm := o.now >= max(o.full, o.paused, o.began)+second // a kill loses what waits in memory
	switch fault := o.luck.IntN(12); {
	case o.now < o.filled && (fault == 1 || fault == 5 || fault == 9): // which need room
	case fault == 10 && o.fill != nil && calm && o.now >= o.filled+second: // by when it has made its reserve
		o.filled = o.now + a
		o.fill(true)
	case fault == 0 && o.now >= max(o.full, o.began)+second:
		o.kill()
		o.restart(o.Dir)
	case fault == 1 && calm: // it goes on with an old disk, and the other is uploaded by hand
		o.kill()
		o.refused = 0
		testkit.Must(o.uploader.sendAll(o.Context()))
		old := o.backup
		o.backup = o.TempDir()
		o.restart(old)
	case fault == 2 && calm:
		o.paused = o.now + a/2
	case fault == 3:
		o.full = o.now + a/2
	case fault == 4:
		o.refused = o.now + 2*a
	case fault == 5:
		o.merge(o.Dir, o.backup)
	case fault == 6:
		maps.DeleteFunc(o.bucket.objects, func(key string, _ []byte) bool { return slices.Contains(twice, key) })
	case fault <= 9 && len(twice) > 0:
		switch key := twice[o.luck.IntN(len(twice))]; fault {
		case 7:
			delete(o.bucket.objects, key)
		case 8:
			o.bucket.objects[key] = flipped(o.bucket.objects[key])
		case 9:
			o.flip(key)
		}
	}
}

// dated returns the time that the store's clip gives each frame.
func (o *ordeal) dated() map[int]time.Duration {
	clip := testkit.Must(testkit.Must(archive.PlanClip(o.Context(), o.bucket, between(0, o.now))).Cut(o.Context(), o.bucket))
	var file pmp4.Presentation
	o.check(file.Unmarshal(bytes.NewReader(testkit.Must(io.ReadAll(clip)))))
	times, ticks := map[int]time.Duration{}, time.Duration(0)
	for _, s := range file.Tracks[0].Samples {
		data := testkit.Must(s.GetPayload())
		n := int(binary.BigEndian.Uint32(data[len(data)-4:]))
		if _, again := times[n]; again {
			o.Errorf("frame %d comes twice", n)
		}
		times[n], ticks = clip.Start.Sub(dusk)+ticks*second/90_000, ticks+time.Duration(s.Duration)
	}
	return times
}

func TestEachFrameThatArrivesIsInAClipAtItsTrueTimeWhateverFails(t *testing.T) {
	t.Parallel()
	endure(t, 0, *seeds, nil)
}

func endure(t *testing.T, firstSeed, count uint64, fill func(bool)) {
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		synctest.Test(t, func(t *testing.T) {
			o := &ordeal{rig: &rig{TB: t}, luck: rand.New(rand.NewPCG(seed, 0)), bucket: newMemory(), backup: t.TempDir(), owed: map[int]bool{}, fill: fill}
			o.bucket.fault = func(string, archive.Piece) error {
				if o.now < o.refused {
					return errAway
				}
				return nil
			}
			for o.restart(t.TempDir()); o.now < 5*time.Minute || o.now <= max(o.full, o.paused, o.refused, o.filled); o.film() {
				if o.now < 5*time.Minute && o.luck.IntN(40) == 0 {
					o.strike()
				}
			}
			o.stop()
			o.work(o.uploader, 15*time.Minute)
			if left := o.piecesIn(os.DirFS(o.path(""))); len(left) > 0 {
				t.Errorf("seed %d: %s has not expired", seed, left[0].Key())
			}
			times, holes := o.dated(), testkit.Must(archive.List(t.Context(), o.bucket, name, dusk, dusk.Add(o.now), dusk)).Holes
			for n := range o.next {
				at, has := times[n]
				denied := slices.ContainsFunc(holes, func(h archive.Hole) bool { return h.From.Sub(dusk) <= at && at < h.To.Sub(dusk) })
				if o.owed[n] && !has || has && (at != time.Duration(n)*tick || denied) {
					t.Fatalf("seed %d: frame %d is there: %v, at %v, and in a hole: %v; it lists %s", seed, n, has, at, denied, told(t, o.bucket, 0, o.now))
				}
			}
		})
	}
}
