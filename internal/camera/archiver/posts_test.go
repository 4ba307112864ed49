package archiver

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// long is plain, for 55 s.
var long = sync.OnceValue(func() video { return encode(ingest.H264, "96x64", 55, plainH264) })

// flight is a camera beside which the time is posted ten times a second.
type flight struct {
	frames             int
	taken, comes       func(stamp time.Duration) time.Duration
	held               time.Duration
	udp, killed, exact bool
}

// misplaced returns how many frames of its clip have no post, and how many have another's.
func (f flight) misplaced(t *testing.T) (none, wrong int) {
	const every = 100 * ms
	within := 80 * ms
	if f.exact {
		within = 0
	}
	r, log, posted := newRig(t), new(telemetry.Log), -second
	r.send(long().units[:f.frames], func(i int, u *unit) bool {
		for u.arrived = max(r.now, f.comes(time.Duration(i)*frame)); posted <= u.arrived+f.held; posted += every {
			log.Post(dusk.Add(posted), fmt.Sprintf(`{"at":%d}`, posted))
		}
		u.Telemetry, u.Arrived, u.Held, u.Unqueued = log, dusk.Add(u.arrived+f.held), f.held, f.udp
		log.Video(u.Arrived, u.PTS)
		return true
	})
	if r.pass(r.now + second); f.killed {
		r.close()
		r.start(r.Dir)
	}
	r.stop()
	_, name, err := cut(t, r.store(), between(-time.Minute, 2*time.Minute))
	r.check(err)
	file := testkit.Must(os.Open(name))
	defer file.Close()
	readings := archive.Readings(file)
	_, times := play(name)
	var has *struct{ At time.Duration }
	for i, at := range times {
		for ; len(readings) > 0 && readings[0].FromMs <= at.Milliseconds()+1; readings = readings[1:] {
			r.check(json.Unmarshal(readings[0].Values, &has))
		}
		if taken := f.taken(time.Duration(i) * frame); has == nil {
			none++
		} else if has.At > taken+within || has.At < taken-every-within {
			wrong++
		}
	}
	return none + f.frames - len(times), wrong
}

func (f flight) check(t *testing.T, what string) {
	t.Helper()
	for _, f.killed = range []bool{false, true} {
		if none, wrong := f.misplaced(t); none+wrong > 0 {
			t.Errorf("%s, killed %v: of %d frames, %d have no post and %d another's", what, f.killed, f.frames, none, wrong)
		}
	}
}

func onTime(stamp time.Duration) time.Duration { return stamp }

func TestACameraWithFastTimestampsHasItsPostsFromItsStart(t *testing.T) {
	t.Parallel()
	for _, speed := range []time.Duration{1000, 1008, 1012, 1040, 1200} {
		luck := rand.New(rand.NewPCG(uint64(speed), 1))
		taken := func(stamp time.Duration) time.Duration { return stamp * 1000 / speed }
		for _, frames := range []int{500, 1300} {
			comes := func(stamp time.Duration) time.Duration {
				return taken(stamp) + time.Duration(luck.Int64N(int64(20*ms)))
			}
			flight{frames: frames, taken: taken, comes: comes}.check(t, fmt.Sprintf("at %d thousandths", speed))
		}
	}
}

func TestTheFirstFramesOfASlowlyDrainingBacklogGetNothingThatWasPostedAfterThem(t *testing.T) {
	t.Parallel()
	for speed, behind := range map[time.Duration]time.Duration{105: second, 115: 3 * second, 130: 3 * second, 200: 10 * second, 900: 20 * second} {
		comes := func(stamp time.Duration) time.Duration { return max(stamp, behind+stamp*100/speed) }
		flight{frames: 800, taken: onTime, comes: comes}.check(t, fmt.Sprintf("at %d%% of real time", speed))
	}
}

func TestABacklogThatIsStillDrainingEvenlyAsItsPieceEndsGetsNothingThatWasPostedAfterIt(t *testing.T) {
	t.Parallel()
	comes := func(stamp time.Duration) time.Duration { return 3*second + stamp*100/105 }
	if _, wrong := (flight{frames: 700, taken: onTime, comes: comes}).misplaced(t); wrong > 0 {
		t.Errorf("%d frames have a later post", wrong)
	}
}

// throughLink returns when frames cross a link that carries so many hundredths of their bitrate, if they began so long before it did.
func throughLink(hundredths, behind time.Duration, taken func(time.Duration) time.Duration) func(time.Duration) time.Duration {
	var bytes, at time.Duration
	for _, u := range long().units {
		bytes += time.Duration(len(u.Data))
	}
	var came []time.Duration
	for i, u := range long().units {
		at = max(at, taken(time.Duration(i)*frame)-behind) + time.Duration(len(u.Data))*55*second/bytes*100/hundredths
		came = append(came, at)
	}
	return func(stamp time.Duration) time.Duration { return came[stamp/frame] }
}

func TestABacklogFromBeforeTheCallGetsNothingThatWasPostedAfterItWhileItFillsItsLink(t *testing.T) {
	t.Parallel()
	for _, hundredths := range []time.Duration{105, 110, 120} {
		var c cutter
		var pieces []*draft
		log, posted, comes := new(telemetry.Log), -second, throughLink(hundredths, 15*second, onTime)
		for i, each := range long().units {
			u := unit{Unit: each, arrived: comes(time.Duration(i) * frame), epoch: dusk}
			for ; posted <= u.arrived; posted += flushEvery {
				log.Post(dusk.Add(posted), `{"a":1}`)
				c.flush(posted)
			}
			u.Telemetry, u.Arrived = log, dusk.Add(u.arrived)
			log.Video(u.Arrived, u.PTS)
			if c.add(u); !slices.Contains(pieces, c.open) {
				pieces = append(pieces, c.open)
			}
		}
		c.finish()
		for n, d := range pieces {
			if slices.ContainsFunc(d.frames, func(f archive.Frame) bool { return f.Telemetry.JSON != "" }) {
				t.Errorf("at %d%%, piece %d has posts", hundredths, n)
			}
		}
	}
}

func TestACameraWithFastTimestampsHasItsPostsOnceItCanBeNoBacklog(t *testing.T) {
	t.Parallel()
	fast := func(stamp time.Duration) time.Duration { return stamp * 5 / 6 }
	late := func(stamp time.Duration) time.Duration { return 3*second + fast(stamp) }
	flight{frames: 700, taken: late, comes: late}.check(t, "it is slow to start")
	if none, _ := (flight{frames: 700, taken: fast, comes: throughLink(160, 0, fast)}).misplaced(t); none > 0 {
		t.Errorf("on a link with a third to spare, %d have none", none)
	}
}

func TestABacklogThatIsCutOffAsItDrainsGetsNothingThatWasPostedAfterIt(t *testing.T) {
	t.Parallel()
	comes := func(stamp time.Duration) time.Duration { return 20*second + stamp/2 }
	if _, wrong := (flight{frames: 400, taken: onTime, comes: comes}).misplaced(t); wrong > 0 {
		t.Errorf("%d frames have", wrong)
	}
}

func TestTelemetryIsLookedUpByTheTimeThatAFrameIsRecordedWith(t *testing.T) {
	t.Parallel()
	paused := func(stamp time.Duration) time.Duration { return stamp + min(stamp/(4*second), 1)*3*second }
	flight{frames: 300, taken: paused, comes: paused, udp: true, held: second, exact: true}.check(t, "after a pause")
}

func TestFramesThatWaitedForTheDiskAreLookedUpByTheirRecordedTimesToo(t *testing.T) {
	t.Parallel()
	var camera telemetry.Log
	camera.Post(dusk, `{"a":1}`)
	var c cutter
	for i, each := range plain().units[:25] {
		u := unit{Unit: each, arrived: time.Duration(i) * frame}
		u.Telemetry, u.Arrived = camera.Picture(0), dusk.Add(u.arrived)
		u.locate()
		c.add(u)
	}
	if c.finish(); c.closed.frames[0].Telemetry.JSON == "" {
		t.Error("it has no post")
	}
}
