package age

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	ms, second, minute, hour = time.Millisecond, time.Second, time.Minute, time.Hour
	frame                    = 40 * ms
)

var epoch = time.Unix(1e9, 0)

// curve is a function of the time at which a picture is taken.
type curve func(at time.Duration) time.Duration

func step(from, size time.Duration) curve { return during(from, 1000*hour, size) }

func during(from, until, size time.Duration) curve {
	return func(at time.Duration) time.Duration {
		if at < from || at >= until {
			return 0
		}
		return size
	}
}

// ramp changes at so many parts in a million, from start until it reaches end.
func ramp(from time.Duration, ppm, start, end time.Duration) curve {
	return func(at time.Duration) time.Duration {
		return min(max(start+max(0, at-from)/1000*ppm/1000, min(start, end)), max(start, end))
	}
}

func drift(ppm time.Duration) curve {
	return func(at time.Duration) time.Duration { return at / 1000 * ppm / 1000 }
}

func jitter(most time.Duration) curve {
	random := rand.New(rand.NewPCG(1, 2))
	return func(time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
}

// swell is a queue that stands at a new random height every three seconds, and is empty at first.
func swell(most time.Duration) curve {
	random, height := rand.New(rand.NewPCG(3, 4)), time.Duration(0)
	return func(at time.Duration) time.Duration {
		if at > 0 && at%(3*second) == 0 {
			height = time.Duration(random.Int64N(int64(most)))
		}
		return height
	}
}

// source is a camera in virtual time.
type source struct {
	delay, skew []curve       // on the way, and of its timestamps
	wrap        time.Duration // of its timestamps
	silent      curve         // it takes no pictures while this is not zero
	reconnect   time.Duration // every so often
}

// outcome compares the dates given with the truth.
type outcome struct {
	tooYoung, tooOld time.Duration // the worst errors, of pictures that were shown
	lost             time.Duration // of pictures that were well in time, and not shown
}

func (s source) film(length time.Duration) (o outcome) {
	var m Meter
	var arrived time.Duration
	sum := func(curves []curve, at time.Duration) (total time.Duration) {
		for _, c := range curves {
			total += c(at)
		}
		return total
	}
	for at := time.Duration(0); at < length; at += frame {
		if s.reconnect > 0 && at%s.reconnect == 0 {
			m.Reconnect()
		}
		if s.silent != nil && s.silent(at) != 0 {
			continue
		}
		arrived = max(arrived, at+sum(s.delay, at))
		stamp := at + sum(s.skew, at)
		if s.wrap > 0 {
			stamp %= s.wrap
		}
		taken, ok := m.Date(epoch.Add(arrived), stamp, media.SourceDelay{})
		if given := epoch.Add(arrived).Sub(taken); ok && given < media.Deadline {
			o.tooYoung, o.tooOld = max(o.tooYoung, arrived-at-given), max(o.tooOld, given-arrived+at)
		} else if arrived-at < media.Deadline*3/4 {
			o.lost += frame
		}
	}
	return o
}

func TestPicturesAreDatedTrulyForHours(t *testing.T) {
	type curves = []curve
	const start = 1100 * ms // lost while a source is seen to keep pace
	for _, tc := range []struct {
		rule string
		source
		length, mayLose time.Duration
	}{
		{"jitter is smoothed away", source{delay: curves{jitter(30 * ms)}}, hour, start},
		{"a slow clock is followed", source{skew: curves{drift(-200)}}, 24 * hour, start},
		{"as is a fast one", source{skew: curves{drift(200)}}, 24 * hour, start},
		{"and 29.97 frames a second stamped as 30", source{skew: curves{drift(-1000)}, delay: curves{jitter(20 * ms)}}, 5 * hour, start},
		{"and 30 stamped as 29.97", source{skew: curves{drift(1000)}, delay: curves{jitter(20 * ms)}}, 5 * hour, start},
		{"a queue that comes and goes leaves nothing behind", source{skew: curves{drift(-100)}, delay: curves{swell(250 * ms)}}, 24 * hour, start},
		{"nor does it wear a backlog away", source{skew: curves{drift(-100)}, delay: curves{swell(80 * ms), step(minute, 200*ms)}}, 24 * hour, start},

		{"a rush after a stall is old", source{delay: curves{during(minute, minute+frame, 2*second)}}, 2 * minute, start},
		{"a lasting delay is never forgiven", source{delay: curves{step(minute, 500*ms)}}, 24 * hour, start},
		{"nor when the source's clock is fast", source{delay: curves{step(minute, 500*ms)}, skew: curves{drift(500)}}, 24 * hour, start},
		{"nor a delay that is short of the deadline", source{delay: curves{step(minute, 150*ms), jitter(20 * ms)}, skew: curves{drift(-500)}}, 24 * hour, start},
		{"nor a backlog that grows by 3 ms a second", source{delay: curves{ramp(minute, 3000, 0, minute)}}, 8 * hour, start},
		{"nor one in the first seconds", source{delay: curves{step(3*second, 500*ms)}}, hour, start},
		{"a source that is back after hours is live at once", source{delay: curves{during(minute, 6*hour, 17*second)}, skew: curves{drift(-300)}}, 7 * hour, start},

		{"timestamps may wrap", source{wrap: 10 * minute}, 5 * hour, start},
		{"or start again every few seconds", source{wrap: 3 * second, delay: curves{jitter(20 * ms)}}, hour, start},
		{"or jump back", source{skew: curves{step(minute, -20*second)}}, 2 * minute, start},
		{"or jump far ahead", source{skew: curves{step(minute, hour)}}, 2 * minute, start},
		{"or a little", source{skew: curves{step(minute, 500*ms)}}, 2 * minute, start},
		{"or start again after a pause", source{wrap: minute, silent: during(minute, 62*second, 1)}, 110 * second, 2 * start},
		{"which holds up the last pictures before it", source{wrap: minute, silent: during(minute, 62*second, 1), delay: curves{during(minute-2*frame, minute, 2*second)}}, 110 * second, 2 * start},
		{"a wrap does not clear a backlog", source{wrap: 10 * second, delay: curves{step(55*second, 500*ms), jitter(20 * ms)}}, 5 * hour, start},
		{"nor does a jump ahead", source{skew: curves{step(2*minute, hour)}, delay: curves{step(minute, 500*ms)}}, hour, start},
		{"a source that throws its backlog away is live", source{delay: curves{during(minute, 70*second, 5*second)}, silent: during(70*second, 75*second, 1)}, 2 * minute, start},

		{"a cache that is sent in a rush is not shown", source{delay: curves{ramp(0, -500_000, 4*second, 0)}}, minute, 2 * start},
		{"nor a backlog that drains by 5%", source{delay: curves{ramp(0, -50_000, 4*second, 0)}}, 2 * minute, 8 * second},
		{"nor a source that is too much for its link from the start", source{delay: curves{ramp(0, 200_000, 0, hour)}}, minute, 2 * start},

		{"a backlog outlives connections whose timestamps carry on", source{delay: curves{step(30*second, 500*ms)}, reconnect: minute}, 5 * hour, start},
		{"timestamps that start again with the connection are a new clock's", source{wrap: minute, reconnect: minute, silent: during(minute, 70*second, 1)}, 2 * minute, 2 * start},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			t.Parallel()
			got := tc.film(tc.length)
			// A span's worth of drift cannot be told from backlog, and is followed up to two spans late.
			if got.tooYoung > 72*ms || got.tooOld > 2*72*ms || got.lost > tc.mayLose {
				t.Errorf("dates were up to %v too young and %v too old, and %v was lost", got.tooYoung, got.tooOld, got.lost)
			}
		})
	}
}

func TestAGentleRushIsSoonFoundOut(t *testing.T) {
	var m Meter
	backlog, shown := ramp(0, -20_000, 10*second, 0), time.Duration(0)
	for at := time.Duration(0); backlog(at) > media.Deadline; at += frame {
		if _, ok := m.Date(epoch.Add(at+backlog(at)), at, media.SourceDelay{}); ok {
			shown += frame
		}
	}
	if shown > 6*second {
		t.Errorf("%v of a backlog that drained by 2%% was shown", shown)
	}
}

// A host that is short of CPU decodes in fits, now faster than real time and now slower.
func TestABacklogThatWandersIsNotTakenForLive(t *testing.T) {
	const connections = 500
	fooled := 0
	for seed := range uint64(connections) {
		var m Meter
		random, arrived := rand.New(rand.NewPCG(seed, 5)), 2*second
		for at := time.Duration(0); at < 5*second && arrived-at > media.Deadline; at += frame {
			if _, ok := m.Date(epoch.Add(arrived), at, media.SourceDelay{}); ok {
				fooled++
				break
			}
			arrived += time.Duration(random.ExpFloat64() * 0.9 * float64(frame))
		}
	}
	if fooled > 0 {
		t.Errorf("in %d of %d connections a backlog was shown", fooled, connections)
	}
}

func TestReportsOnlyMakePicturesOlder(t *testing.T) {
	const never = -1
	for _, tc := range []struct {
		rule           string
		synchronised   bool
		from, says     time.Duration
		want, wantLate time.Duration // the age given after 10 s, and after a minute
	}{
		{"a delay that the source owns up to is counted", false, 5 * second, 200 * ms, 210 * ms, 210 * ms},
		{"a picture from the future is not", false, 5 * second, -200 * ms, 10 * ms, 10 * ms},
		{"nor is nonsense", false, 5 * second, hour, 10 * ms, 10 * ms},
		{"unless the operator vouches for the clock", true, 5 * second, hour, hour + 10*ms, hour + 10*ms},
		{"in which case nothing is dated without a report", true, 50 * second, 0, never, 10 * ms},
	} {
		m := Meter{Synchronised: tc.synchronised}
		for at := time.Duration(0); at <= minute; at += frame {
			now := epoch.Add(at)
			m.Date(now, at, media.SourceDelay{Decoding: 10 * ms})
			if at >= tc.from && at%second == 0 {
				m.Report(now.Add(-10*ms - tc.says))
			}
			got := m.Delay().Total()
			if !m.Sure() {
				got = never
			}
			if want, ok := map[time.Duration]time.Duration{10 * second: tc.want, minute: tc.wantLate}[at]; ok && got != want {
				t.Errorf("%s: at %v the age is %v, want %v", tc.rule, at, got, want)
			}
		}
	}
}

func TestDatesNeverGoBack(t *testing.T) {
	var m Meter
	var last time.Time
	for at := time.Duration(0); at < minute; at += frame {
		reordering := step(30*second, 200*ms)(at)
		taken, ok := m.Date(epoch.Add(at), at, media.SourceDelay{Reordering: reordering})
		if !ok {
			continue
		}
		if !taken.After(last) || epoch.Add(at).Sub(taken) < reordering {
			t.Fatalf("at %v a picture is dated %v after the last", at, taken.Sub(last))
		}
		last = taken
	}
}

func TestReorderingIsTheLongestWait(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		dts, pts []time.Duration // in frames
		want     int
	}{
		{"there is none without B-frames", []time.Duration{0, 1, 2}, []time.Duration{0, 1, 2}, 0},
		{"one B-frame costs two", []time.Duration{-1, 0, 1, 2, 3}, []time.Duration{0, 2, 1, 4, 3}, 2},
		{"a pyramid of three costs five", []time.Duration{-2, -1, 0, 1, 2, 3, 4}, []time.Duration{0, 4, 2, 1, 3, 8, 6}, 5},
		{"a gap in the stream adds nothing", []time.Duration{-1, 0, 1, 2, 51, 52}, []time.Duration{0, 2, 1, 52, 51, 54}, 2},
	} {
		var r Reordering
		got := 0
		for i := range tc.dts {
			got = r.Observe(tc.dts[i]*frame, tc.pts[i]*frame)
		}
		if got != tc.want {
			t.Errorf("%s: got %d", tc.rule, got)
		}
	}
}
