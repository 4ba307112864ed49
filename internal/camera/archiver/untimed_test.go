package archiver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// untimedFlight is when the frames of a camera with no timestamps were taken, and when they came.
type untimedFlight struct {
	*rand.Rand
	step        time.Duration
	stated      time.Duration // the interval that its stream gives, if any
	taken, came []time.Duration
	pauses      int
	within      time.Duration // of its true time is a frame dated rightly
	unknowable  int           // frames that nothing dates so well
	story       string
}

func newUntimedFlight(seed uint64) *untimedFlight {
	f := &untimedFlight{Rand: rand.New(rand.NewPCG(seed, 45)), within: 100 * ms}
	rate := []float64{5, 7.5, 10, 13.3, 15, 24, 25, 29.97, 30, 50, 60, 90}[f.IntN(12)]
	f.step, f.story = time.Duration(float64(second)/rate), fmt.Sprintf("seed %d: %v a second", seed, rate)
	for at := time.Duration(0); at < 50*second; at += f.step {
		f.taken = append(f.taken, at)
	}
	f.came = slices.Clone(f.taken)
	return f
}

func (f *untimedFlight) draw(what string, least, most time.Duration) time.Duration {
	d := (least + time.Duration(f.Int64N(int64(most-least)))).Round(ms)
	f.story += fmt.Sprintf(", %s %v", what, d)
	return d
}

// link delays each frame until a time, and until so long after the one before.
func (f *untimedFlight) link(until func(at time.Duration) (leaves, apart time.Duration)) {
	last := -time.Hour
	for n, at := range f.came {
		leaves, apart := until(at)
		f.came[n] = max(at, leaves, last+apart)
		last = f.came[n]
	}
}

func (f *untimedFlight) jitter() {
	most := f.draw("jitter", 10*ms, 150*ms)
	f.within += most / 2
	f.link(func(at time.Duration) (_, _ time.Duration) { return at + time.Duration(f.Int64N(int64(most))), 0 })
}

// bursts are those of a sender that flushes by a timer.
func (f *untimedFlight) bursts() { f.flushes(f.draw("bursts every", 200*ms, 2*second)) }

func (f *untimedFlight) flushes(every time.Duration) {
	apart := f.draw("apart", 0, 4*ms)
	f.within += f.step + every/f.step*apart
	f.unknowable += f.pauses * int(every/f.step+1)
	f.link(func(at time.Duration) (_, _ time.Duration) { return (at/every + 1) * every, apart })
}

// blocks are those of a buffered pipe, which frames of uneven sizes fill.
func (f *untimedFlight) blocks() {
	lasts, filled, from := f.draw("blocks of", 100*ms, 1500*ms), time.Duration(0), 0
	f.within += lasts / f.step * ms
	f.unknowable += f.pauses * int(2*lasts/f.step+1)
	for n, at := range f.came {
		if filled += f.step/2 + time.Duration(f.Int64N(int64(f.step))); n%50 == 0 {
			filled += 10 * f.step
		}
		for ; (filled >= lasts || n+1 == len(f.came)) && from <= n; from++ {
			f.came[from] = at
		}
		filled %= lasts
	}
	f.link(func(at time.Duration) (_, _ time.Duration) { return at, ms })
}

// drains returns how far apart a backlog's frames come.
func (f *untimedFlight) drains() time.Duration {
	return f.step * f.draw("a second drains in", 20*ms, 700*ms) / second
}

func (f *untimedFlight) stall() {
	from, length, apart := f.draw("a stall at", second, 18*second), f.draw("of", 500*ms, 5*second), f.drains()
	f.link(func(at time.Duration) (_, _ time.Duration) {
		if at < from || at > from+length*f.step/(f.step-apart)+second {
			return at, 0
		}
		return from + length, apart
	})
}

func (f *untimedFlight) thin() {
	from, length := f.draw("a thin link at", second, 18*second), f.draw("for", 2*second, 7*second)
	slow, apart, last := f.step*f.draw("a second takes", 1200*ms, 3*second)/second, f.drains(), -time.Hour
	for n, at := range f.came {
		if f.came[n] = max(at, last+apart); last > from && last < from+length {
			f.came[n] = max(at, last+slow)
		}
		last = f.came[n]
	}
}

// behind begins with a backlog, which comes faster than any camera films.
func (f *untimedFlight) behind() {
	by := f.draw("behind by", 500*ms, 5*second)
	f.link(func(time.Duration) (_, _ time.Duration) { return by, 4 * ms })
}

func (f *untimedFlight) leaveOut(gone func(n int, at time.Duration) bool) {
	n := -1
	f.taken = slices.DeleteFunc(f.taken, func(at time.Duration) bool { n++; return gone(n, at) })
	f.came = slices.Clone(f.taken)
}

func (f *untimedFlight) pause() {
	from, length := f.draw("a pause at", second, 25*second), f.draw("of", 700*ms, 6*second)
	f.pauses++
	f.leaveOut(func(_ int, at time.Duration) bool { return at > from && at < from+length })
}

func (f *untimedFlight) slows() {
	from, length := f.draw("half the rate at", second, 25*second), f.draw("for", 3*second, 40*second)
	f.leaveOut(func(n int, at time.Duration) bool { return at > from && at < from+length && n%2 == 0 })
}

// skips leaves out single frames, too briefly for holes.
func (f *untimedFlight) skips() {
	every := f.draw("a skip about every", 300*ms, 10*second)
	f.leaveOut(func(n int, _ time.Duration) bool {
		return f.step < 90*ms && n%2 == 1 && f.Int64N(int64(every)) < int64(2*f.step)
	})
}

// falters pauses again and again.
func (f *untimedFlight) falters() {
	most := f.draw("it falters for up to", 600*ms, 3*second)
	for from := 5 * second; from < 40*second; f.pauses++ {
		to := from + 500*ms + time.Duration(f.Int64N(int64(most-500*ms)))
		f.leaveOut(func(_ int, at time.Duration) bool { return at > from && at < to })
		from = to + second + time.Duration(f.Int64N(int64(3*second)))
	}
}

// strays takes each picture when it is ready.
func (f *untimedFlight) strays() {
	for n := 1; n < len(f.taken); n++ {
		f.taken[n] = f.taken[n-1] + min(f.step, 90*ms)*time.Duration(80+f.IntN(140))/100
	}
	f.came = slices.Clone(f.taken)
}

func (f *untimedFlight) rareBursts() { f.flushes(f.draw("bursts every", 2*second, 6*second)) }

// wanders has its rate follow the light.
func (f *untimedFlight) wanders() {
	step, change := f.step, f.draw("its step wanders by", ms, 10*ms)*f.step/(100*ms)
	for n := 1; n < len(f.taken); n++ {
		step = min(max(step+time.Duration(f.Int64N(int64(2*change)))-change, f.step), f.step*7/5)
		f.taken[n] = f.taken[n-1] + step
	}
	f.came = slices.Clone(f.taken)
}

// record returns each frame's time in its piece, and how many holes those list.
func (f *untimedFlight) record() (times []time.Duration, holes int) {
	var c cutter
	var pieces []*draft
	var flushed time.Duration
	for n, at := range f.came {
		u := unit{arrived: at, stated: f.stated}
		for ; flushed+flushEvery <= u.arrived; flushed += flushEvery {
			c.flush(flushed + flushEvery)
		}
		of := plain().units[min(n%int(second/f.step), 1)]
		if n > 0 && u.arrived-f.came[n-1] > 3*second { // as a reencoder does
			of = plain().units[0]
		}
		u.Codec, u.Data, u.Key, u.NoDTS, u.epoch, u.reencoded, u.untimed = of.Codec, of.Data, of.Key, true, dusk, true, true
		if c.add(u); !slices.Contains(pieces, c.open) {
			pieces = append(pieces, c.open)
		}
	}
	c.finish()
	for _, d := range pieces {
		for _, frame := range d.frames {
			times = append(times, d.Start.Sub(dusk)+d.passed(frame.At))
		}
		if holes += len(d.Flaws); d.Cause != archive.None {
			holes++
		}
	}
	return times, holes
}

// fault returns what is wrong with its recording, and how far its worst frame is out.
func (f *untimedFlight) fault() (what string, worst time.Duration) {
	times, holes := f.record()
	var errors []time.Duration
	for n, at := range times {
		errors = append(errors, (at - f.taken[n]).Abs())
	}
	at := f.taken[slices.Index(errors, slices.Max(errors))]
	slices.Sort(errors)
	if worst = errors[len(errors)-1-f.unknowable]; worst > f.within || holes != f.pauses || len(times) != len(f.taken) {
		what = fmt.Sprintf("%s: it has %d holes, and frames are out by %v, most at %v", f.story, holes, worst.Round(ms), at.Round(ms))
	}
	return what, worst
}

var untimedFaults = map[string]func(*untimedFlight){
	"jitter": (*untimedFlight).jitter, "bursts": (*untimedFlight).bursts, "rare-bursts": (*untimedFlight).rareBursts, "blocks": (*untimedFlight).blocks,
	"stall": (*untimedFlight).stall, "thin": (*untimedFlight).thin, "behind": (*untimedFlight).behind,
	"pause": (*untimedFlight).pause, "falters": (*untimedFlight).falters, "slows": (*untimedFlight).slows,
	"skips": (*untimedFlight).skips, "wanders": (*untimedFlight).wanders, "strays": (*untimedFlight).strays,
}

// misdatedFlights flies eight with each kind of faults. It returns what is wrong with them, and how many are far out.
func misdatedFlights(kinds ...string) (wrong []string, far int) {
	var mu sync.Mutex
	var flying sync.WaitGroup
	for _, kind := range kinds {
		for seed := range uint64(8) {
			flying.Go(func() {
				f := newUntimedFlight(2000 + seed)
				for fault := range strings.FieldsSeq(kind) {
					untimedFaults[fault](f)
				}
				if what, worst := f.fault(); what != "" {
					mu.Lock()
					defer mu.Unlock()
					if wrong = append(wrong, what); worst > f.within+400*ms {
						far++
					}
				}
			})
		}
		flying.Wait()
	}
	return wrong, far
}

func TestFramesWithNoTimestampsHaveTheirTimesAndOnlyTheirTrueHoles(t *testing.T) {
	t.Parallel()
	wrong, _ := misdatedFlights("jitter", "bursts", "blocks", "stall", "thin", "behind", "pause", "falters", "slows", "skips",
		"bursts jitter", "stall jitter", "thin jitter", "pause jitter", "pause blocks", "skips blocks")
	for _, what := range wrong {
		t.Error(what)
	}
}

func TestAnyArrivalsGiveFramesTimesInOrderAndNoLaterThanTheyCame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(450) {
		f, at := newUntimedFlight(seed), time.Duration(0)
		for f.came = nil; len(f.came) < int(seed)+1; {
			step, spread := time.Duration(10_000<<f.IntN(22)), f.Int64N(3)
			for range 1 + f.IntN(1+int(min(300, 8*second/step))) {
				at += step + time.Duration(f.Int64N(1+spread*int64(step)))
				f.came = append(f.came, at)
			}
		}
		times, _ := f.record()
		for n, at := range times {
			if len(times) != len(f.came) || n > 0 && at < times[n-1]-ms || at > f.came[n]+time.Duration(n+1)*ms+20*ms || at < f.came[0]-time.Minute {
				t.Fatalf("seed %d: frame %d came at %v, and is at %v, after %v", seed, n, f.came[n], at, times[max(0, n-1)])
			}
		}
	}
}

// A player, or a relay of the first version, knows no revisions.
func TestAPieceWhoseFramesWereDatedAgainPlaysThemInOrderByItself(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:250], func(i int, u *unit) bool {
		if u.untimed = true; i > 100 {
			u.arrived = max(u.arrived, 6*second+time.Duration(min(i-101, 1))*second)
		}
		return true
	})
	r.stop()
	pieces, _ := r.lists()
	got, times := play(r.path(pieces[0].Key()))
	if !slices.Equal(got, plain().pictures[:250]) || !slices.IsSorted(times) || len(slices.Compact(times)) != 250 {
		t.Errorf("its %d frames are at %v", len(got), times)
	}
}

// filmed returns a flight on a perfect link, given rates and for how many seconds each holds. A rate of 0 is a pause.
func filmed(parts ...float64) *untimedFlight {
	f := &untimedFlight{step: frame, within: 100 * ms, story: fmt.Sprint(parts)}
	var from float64
	for part := range slices.Chunk(parts, 2) {
		for n := 0.0; n+0.5 < part[0]*part[1]; n++ {
			f.taken = append(f.taken, time.Duration((from+n/part[0])*float64(second)))
		}
		if from += part[1]; part[0] == 0 {
			f.pauses++
		}
	}
	f.came = slices.Clone(f.taken)
	return f
}

func wantRight(t *testing.T, flights ...*untimedFlight) {
	for _, f := range flights {
		if what, _ := f.fault(); what != "" {
			t.Error(what)
		}
	}
}

func TestACameraThatComesBackFasterFromAPauseHadNoQueue(t *testing.T) {
	t.Parallel()
	wantRight(t, filmed(5, 12, 0, 2, 25, 25), filmed(7.5, 12, 0, 1, 30, 25), filmed(1, 12, 0, 3, 25, 30), filmed(2, 9, 0, 2, 87, 20), filmed(25, 7, 0, 8, 30, 32))
}

func TestSnatchesOfVideoAtAConnectionsStartAreNoBursts(t *testing.T) {
	t.Parallel()
	for _, snatch := range [][]float64{{25, 0.32, 0, 4.68}, {10, 0.3, 0, 2.7}, {18, 1.5, 0, 1.5}} {
		wantRight(t, filmed(append(slices.Repeat(snatch, 5), snatch[0], 20)...))
	}
	wantRight(t, filmed(27, 1.8, 5, 25))
}

// A piece's name has room for five.
func TestManyPausesBetweenTwoKeyframesAreEachListed(t *testing.T) {
	t.Parallel()
	wantRight(t, filmed(slices.Concat([]float64{25, 8}, slices.Repeat([]float64{0, 2.84, 25, 0.16}, 7), []float64{25, 5})...))
}

func TestALinkThatIsTooThinFromTheStartMakesNoHoles(t *testing.T) {
	t.Parallel()
	f := filmed(1/0.143, 40*0.143)
	for _, f.stated = range []time.Duration{0, 100 * ms} {
		if _, holes := f.record(); holes > 0 {
			t.Errorf("it has %d with a stated interval of %v", holes, f.stated)
		}
	}
}
