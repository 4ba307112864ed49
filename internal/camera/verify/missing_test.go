package verify

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// numberedSlice returns the header of the nth picture since an IDR picture, of a stream with no B-frames.
func numberedSlice(codec string, n int) slice {
	if codec == "h264" {
		return slice{IDR: n == 0, Reference: true, Number: n % 16, Numbers: 16}
	}
	s := slice{IDR: n == 0, Order: n % 256, Orders: 256, Names: true}
	if n > 0 {
		s.Named = []reference{{Order: (n - 1) % 256, Used: true}}
	}
	return s
}

// suspects reports whether the next picture may be built on one that did not come.
func (m *missing) suspects(codec string, s slice, key bool, step time.Duration) bool {
	return m.before(clues{codec: codec, slice: s, numbered: true, key: key, step: step}).why != ""
}

// lossesFound returns the pictures before which one was, of those that are not lost.
func lossesFound(codec string, interval, pictures int, stamp func(n int) time.Duration, lost func(n int) bool) []int {
	return new(missing).among(codec, interval, pictures, stamp, lost)
}

func (m *missing) among(codec string, interval, pictures int, stamp func(n int) time.Duration, lost func(n int) bool) []int {
	return slices.Sorted(maps.Keys(m.findingsAmong(codec, interval, pictures, stamp, lost)))
}

// findingsAmong leaves out a true loss just before an IDR picture, which withholds nothing.
func (m *missing) findingsAmong(codec string, interval, pictures int, stamp func(n int) time.Duration, lost func(n int) bool) map[int]finding {
	last, found := -frameTime, map[int]finding{}
	for n := range pictures {
		if at := stamp(n); !lost(n) {
			s := numberedSlice(codec, n%interval)
			f := m.before(clues{codec: codec, slice: s, numbered: true, key: s.IDR, step: at - last})
			if mended := s.IDR && lost(n-1) && f.back == 0; f.why != "" && !mended {
				found[n] = f
			}
			last = at
		}
	}
	return found
}

func noneLost(int) bool { return false }

func TestEveryLossOfWholePicturesIsFoundAndUnevenTimestampsAreSeldomDoubted(t *testing.T) {
	var overcautious int
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 45))
		codec, interval := []string{"h264", "hevc"}[seed%2], 8+random.IntN(120)
		length := 1 + random.IntN([]int{2, 16, 2 * interval}[random.IntN(3)])
		if seed%10 == 1 {
			length = interval
		}
		from, jitter := 3*interval-random.IntN(min(length+2, interval)), 1+time.Duration(random.IntN(3))*10*time.Millisecond
		stamps := make([]time.Duration, 6*interval)
		for n := range stamps {
			stamps[n] = time.Duration(n)*frameTime + time.Duration(random.Int64N(int64(jitter)))
		}
		findings := new(missing).findingsAmong(codec, interval, len(stamps),
			func(n int) time.Duration { return stamps[n] },
			func(n int) bool { return from <= n && n < from+length })
		mended := (from + length + interval - 1) / interval * interval
		found := slices.DeleteFunc(slices.Sorted(maps.Keys(findings)), func(n int) bool { return from+length < n && n < mended }) // which are withheld anyway
		var want []int
		if (from+length)%interval != 0 {
			want = []int{from + length}
		}
		// With such jitter a long step is as long as a short gap. It may be doubted only where a lost keyframe would have left the same numbers.
		mayBeDoubted := func(n int) bool {
			at := n - findings[n].back
			keyframeFits := at%interval == 1 || codec == "h264" && at%interval%16 == 1
			return jitter > frameTime/2 && keyframeFits && stamps[at]-stamps[at-1] > frameTime
		}
		all := len(found)
		found = slices.DeleteFunc(found, func(n int) bool {
			return !slices.Contains(want, n) && findings[n].why == unexplainedGap && mayBeDoubted(n)
		})
		overcautious += min(1, all-len(found))
		if !slices.Equal(found, want) {
			t.Fatalf("seed %d: %s with a keyframe every %d loses %d from %d, and losses are found before %v", seed, codec, interval, length, from, found)
		}
	}
	if overcautious > 45 {
		t.Errorf("%d of about 1,000 streams that jitter by 20 ms are doubted for nothing", overcautious)
	}
}

// One step in 40 of these is as long as a gap.
func TestLateTimestampsDoNotMakeTheirStreamsPaceShorter(t *testing.T) {
	const streams, pictures, spread = 20, 1800, 30 * time.Millisecond
	var found int
	for seed := range uint64(streams) {
		random := rand.New(rand.NewPCG(seed, 46))
		var g gaps
		var late time.Duration
		for range pictures {
			before := late
			late = time.Duration(random.Int64N(int64(spread)))
			found += min(1, g.room(frameTime+late-before))
		}
	}
	if found > streams*pictures/16 {
		t.Errorf("%d of %d steps are taken for gaps", found, streams*pictures)
	}
}

// Where the numbers wrap or begin, they and the timestamps are just those of a lost keyframe, however often the encoder has paused there.
func TestAPauseIsDoubtedJustWhereItCouldHideAKeyframe(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		for skipped := 1; skipped < 60; skipped++ {
			stamp := func(n int) time.Duration { return time.Duration(n+(n+60-skipped)/60) * frameTime }
			var want []int
			for n := skipped; n < 1200 && (skipped == 1 || codec == "h264" && skipped%16 == 1); n += 60 {
				want = append(want, max(n, openingSteps))
			}
			if found := lossesFound(codec, 60, 1200, stamp, noneLost); !slices.Equal(found, want) {
				t.Errorf("%s with a pause before picture %d of each interval: losses are found before %v", codec, skipped, found)
			}
			if found := (&missing{lossless: true}).among(codec, 60, 1200, stamp, noneLost); found != nil {
				t.Errorf("%s that is vouched for, with a pause before picture %d: losses are found before %v", codec, skipped, found)
			}
		}
	}
}

func TestAnEncoderThatSkipsPicturesAtRandomIsDoubtedOnlyWhereAKeyframeFits(t *testing.T) {
	const interval, lost = 60, 20 * 60
	for seed := range uint64(50) {
		random, at := rand.New(rand.NewPCG(seed, 47)), time.Duration(0)
		var want []int
		stamp := func(n int) time.Duration {
			if at += frameTime; n > 2*openingSteps && n%4 == 1 && random.IntN(2) == 0 {
				if at += frameTime; n%interval%16 == 1 && n < lost-11 {
					want = append(want, n)
				}
			}
			return at
		}
		found := lossesFound("h264", interval, lost+2, stamp, func(n int) bool { return lost-11 <= n && n <= lost })
		if !slices.Equal(found, append(want, lost+1)) {
			t.Errorf("seed %d: losses are found before %v, and not %v", seed, found, want)
		}
	}
}

func TestASteadyLossIsFoundAtEveryPicture(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		for _, oneIn := range []int{2, 3, 5, 6, 10} {
			stamp := func(n int) time.Duration { return time.Duration(n) * frameTime }
			found := lossesFound(codec, 30, 600, stamp, func(n int) bool { return n%oneIn != 0 })
			if want := 600/oneIn - 600/30; len(found) != want {
				t.Errorf("%s, one picture in %d: %d losses are found, of %d", codec, oneIn, len(found), want)
			}
		}
	}
}

func TestAGapAmongAStreamsFirstPicturesIsDoubtedOnceItsPaceIsKnown(t *testing.T) {
	var m missing
	for n, steps := range []int{0, 1, 4, 1, 1, 1, 1} {
		found := m.before(clues{codec: "flv1", key: n == 0, step: time.Duration(steps) * frameTime})
		if want := (finding{unexplainedGap, 3}); (found == want) != (n == openingSteps) {
			t.Errorf("picture %d: got %+v", n, found)
		}
	}
}

func TestALowerFrameRateIsDoubtedOnlyIfThePicturesHaveNoNumbers(t *testing.T) {
	for _, tc := range []struct {
		codec             string
		lossless, doubted bool
	}{{"h264", false, false}, {"flv1", false, true}, {"flv1", true, false}} {
		m := missing{lossless: tc.lossless}
		for n := range 300 {
			p := clues{codec: tc.codec, numbered: tc.codec == "h264", key: n%30 == 0, step: frameTime * time.Duration(1+2*min(1, n/100))}
			if p.numbered {
				p.slice = numberedSlice(tc.codec, n%30)
			}
			if found := m.before(p); n > 105 && !p.key && (found.why != "") != tc.doubted {
				t.Fatalf("%+v, picture %d: got %+v", tc, n, found)
			}
		}
	}
}

func TestLossesThatLeaveNoGapAreStillFoundAfterASpellOfThem(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		for _, lost := range [][]int{{70, 100, 130, 340, 430, 520}, {70, 105, 131, 166, 190, 228, 251}} {
			var count time.Duration
			var want []int
			isLost := func(n int) bool { return slices.Contains(lost, n) }
			found := lossesFound(codec, 30, 600, func(n int) time.Duration {
				if isLost(n - 1) {
					want = append(want, n)
				}
				if !isLost(n) {
					count += frameTime
				}
				return count
			}, isLost)
			if !slices.Equal(found, want) {
				t.Errorf("%s loses %v, and losses are found before %v", codec, lost, found)
			}
		}
	}
}

func TestANumberThatIsLeftOutAtOnePlaceInEachIntervalIsALossEachTime(t *testing.T) {
	var m missing
	for n := range 300 {
		skipped := min(n%30/4, 1)
		if n >= 290 {
			skipped++
		}
		if lost := m.suspects("h264", numberedSlice("h264", n%30+skipped), n%30 == 0, frameTime); lost != (n%30 == 4 || n == 290) {
			t.Fatalf("picture %d follows a loss: %v", n, lost)
		}
	}
}

func TestAKeyframeOutOfTurnCostsUnevenTimestampsNothing(t *testing.T) {
	for seed := range uint64(20) {
		var m missing
		random, late := rand.New(rand.NewPCG(seed, 48)), time.Duration(0)
		for n := range 1200 {
			since, before := n%60, late
			if n >= 69 {
				since = (n - 69) % 60
			}
			late = time.Duration(random.IntN(17)) * time.Millisecond
			if m.suspects("h264", numberedSlice("h264", since), since == 0, frameTime+late-before) {
				t.Fatalf("seed %d: picture %d is taken to follow a loss", seed, n)
			}
		}
	}
}

func TestALossJustBeforeAKeyframeThatIsNoIDRPictureIsFound(t *testing.T) {
	for lost := range 6 {
		var m missing
		for n := range 60 - lost {
			m.suspects("h264", numberedSlice("h264", n), n%30 == 0, frameTime)
		}
		if found := m.suspects("h264", numberedSlice("h264", 60), true, time.Duration(lost+1)*frameTime); found != (lost > 0) {
			t.Errorf("with %d lost, a loss is found: %v", lost, found)
		}
	}
	var m missing
	for n := range 28 {
		m.suspects("hevc", numberedSlice("hevc", n), n == 0, frameTime)
	}
	for needed, want := range map[int]bool{27: false, 28: true} {
		next := m
		if found := next.suspects("hevc", slice{Order: 32, Orders: 256, Names: true, Named: []reference{{Order: needed, Used: false}}}, true, 2*frameTime); found != want {
			t.Errorf("before a CRA picture that names picture %d, a loss is found: %v", needed, found)
		}
	}
}

func TestACameraThatAlwaysSkipsNumbersIsBelievedOnlyIfItIsVouchedFor(t *testing.T) {
	for _, sparse := range []bool{false, true} {
		for _, lossless := range []bool{false, true} {
			m := missing{lossless: lossless}
			for n := range 90 {
				s := numberedSlice("h264", n%30*2)
				s.Sparse = sparse
				if lost := m.suspects("h264", s, s.IDR, frameTime); lost != (!lossless && !s.IDR) {
					t.Fatalf("sparse %v, lossless %v: picture %d follows a loss: %v", sparse, lossless, n, lost)
				}
			}
			if !m.suspects("h264", numberedSlice("h264", 62), false, 2*frameTime) {
				t.Errorf("sparse %v, lossless %v: numbers that are left out at a gap pass", sparse, lossless)
			}
		}
	}
}

// keyframeOutOfTurnIsFound loses one, and so many pictures after it, so far into the fourth interval of 60.
func keyframeOutOfTurnIsFound(codec string, into, after int, stamp func(n int) time.Duration) bool {
	var m missing
	key := 3*60 + into
	for n := range key {
		m.suspects(codec, numberedSlice(codec, n%60), n%60 == 0, stamp(n)-stamp(n-1))
	}
	return m.suspects(codec, numberedSlice(codec, after+1), false, stamp(key+after+1)-stamp(key-1))
}

func TestTheLossOfAKeyframeThatCameOutOfTurnIsFound(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		for into := 1; into < 60; into++ {
			for _, after := range []int{0, 1, 11} {
				uneven := func(n int) time.Duration {
					return time.Duration(n)*frameTime + time.Duration(rand.New(rand.NewPCG(uint64(n), uint64(after))).IntN(10))*time.Millisecond
				}
				if !keyframeOutOfTurnIsFound(codec, into, after, uneven) {
					t.Errorf("%s loses a keyframe at picture %d, and %d more: the next passes for whole", codec, into, after)
				}
			}
		}
	}
}

// Where the numbers wrap, they and the timestamps are just those of one more skipped picture.
func TestTheLossOfAKeyframeOutOfTurnIsFoundThoughItsEncoderSkipsPictures(t *testing.T) {
	var missed []int
	for into := 5; into < 59; into++ {
		if !keyframeOutOfTurnIsFound("h264", into, 0, func(n int) time.Duration { return time.Duration(n+(n+56)/60) * frameTime }) {
			missed = append(missed, into)
		}
	}
	if missed != nil {
		t.Errorf("the picture after it passes for whole at %v", missed)
	}
}
