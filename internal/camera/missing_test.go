package camera

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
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

// lossesFound returns the pictures before which one was, of those that are not lost.
func lossesFound(codec string, interval, pictures int, stamp func(n int) time.Duration, lost func(n int) bool) (found []int) {
	var m missing
	var gaps gaps
	last := -frameTime
	for n := range pictures {
		if at := stamp(n); !lost(n) {
			s := numberedSlice(codec, n%interval)
			tooLong := gaps.room(at-last) > shownBy(codec, s) && !s.IDR // for any numbers to rule out a loss
			if m.before(codec, s, s.IDR, at-last, false) || tooLong {
				found = append(found, n)
			}
			last = at
		}
	}
	return found
}

func TestEveryLossOfWholePicturesIsFoundAndUnevenTimestampsAreNone(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 45))
		codec, interval := []string{"h264", "hevc"}[seed%2], 8+random.IntN(120)
		length := 1 + random.IntN([]int{2, 16, 2 * interval}[random.IntN(3)])
		if seed%10 == 1 {
			length = interval
		}
		from, jitter := 3*interval-random.IntN(min(length+2, interval)), 1+time.Duration(random.IntN(3))*10*time.Millisecond
		found := lossesFound(codec, interval, 6*interval,
			func(n int) time.Duration {
				return time.Duration(n)*frameTime + time.Duration(random.Int64N(int64(jitter)))
			},
			func(n int) bool { return from <= n && n < from+length })
		mended := (from + length + interval - 1) / interval * interval
		found = slices.DeleteFunc(found, func(n int) bool { return from+length < n && n < mended }) // which are withheld anyway
		var want []int
		if (from+length)%interval != 0 {
			want = []int{from + length}
		}
		if !slices.Equal(found, want) {
			t.Fatalf("seed %d: %s with a keyframe every %d loses %d from %d, and losses are found before %v", seed, codec, interval, length, from, found)
		}
	}
}

// Its first pause may cost the rest of an interval, if the numbers wrap just there: a lost keyframe looks the same.
func TestAnEncoderThatSkipsPicturesBetweenRegularKeyframesLosesNoneAfterItsFirstPause(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		for skipped := 1; skipped < 55; skipped++ {
			stamp := func(n int) time.Duration { return time.Duration(n+max(0, n-skipped)/60) * frameTime }
			var want []int
			if codec == "h264" && skipped > 1 && skipped%16 == 1 {
				want = []int{60 + skipped}
			}
			if found := lossesFound(codec, 60, 1200, stamp, func(int) bool { return false }); !slices.Equal(found, want) {
				t.Errorf("%s with a pause before picture %d of each interval: losses are found before %v", codec, skipped, found)
			}
		}
	}
}

// Where the numbers wrap, they and the timestamps are just those of a lost keyframe that came out of turn.
func TestAnEncodersFirstPauseIsNoLoss(t *testing.T) {
	if testkit.KnownBug(t, `passes for a loss before \[137 153 169\]\n`) {
		return
	}
	var found []int
	for paused := 121; paused < 179; paused++ {
		stamp := func(n int) time.Duration { return time.Duration(n+min(n/paused, 1)) * frameTime }
		found = append(found, lossesFound("h264", 60, 240, stamp, func(int) bool { return false })...)
	}
	if found != nil {
		t.Errorf("a pause of one picture passes for a loss before %v", found)
	}
}

func TestAnEncoderThatSkipsPicturesAtRandomLosesNoneOnceItsIntervalIsKnown(t *testing.T) {
	const interval, learnt = 60, 4 * 60
	for seed := range uint64(50) {
		random, at := rand.New(rand.NewPCG(seed, 47)), time.Duration(0)
		stamp := func(int) time.Duration {
			if at += frameTime; random.IntN(7) == 0 {
				at += frameTime
			}
			return at
		}
		const lost = 20 * interval
		found := lossesFound("h264", interval, lost+interval, stamp, func(n int) bool { return lost-11 <= n && n <= lost })
		if found = slices.DeleteFunc(found, func(n int) bool { return n < learnt || n > lost+1 }); !slices.Equal(found, []int{lost + 1}) {
			t.Errorf("seed %d: losses are found before %v", seed, found)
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

func TestACameraThatSkipsANumberAtOnePlaceInEachIntervalIsBelievedOnlyThere(t *testing.T) {
	var m missing
	for n := range 300 {
		skipped := min(n%30/4, 1)
		if n >= 290 {
			skipped++
		}
		if lost := m.before("h264", numberedSlice("h264", n%30+skipped), n%30 == 0, frameTime, false); n > 90 && lost != (n == 290) {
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
			if m.before("h264", numberedSlice("h264", since), since == 0, frameTime+late-before, false) {
				t.Fatalf("seed %d: picture %d is taken to follow a loss", seed, n)
			}
		}
	}
}

func TestALossJustBeforeAKeyframeThatIsNoIDRPictureIsFound(t *testing.T) {
	for lost := range 6 {
		var m missing
		for n := range 60 - lost {
			m.before("h264", numberedSlice("h264", n), n%30 == 0, frameTime, false)
		}
		if found := m.before("h264", numberedSlice("h264", 60), true, time.Duration(lost+1)*frameTime, false); found != (lost > 0) {
			t.Errorf("with %d lost, a loss is found: %v", lost, found)
		}
	}
	var m missing
	for n := range 28 {
		m.before("hevc", numberedSlice("hevc", n), n == 0, frameTime, false)
	}
	for needed, want := range map[int]bool{27: false, 28: true} {
		next := m
		if found := next.before("hevc", slice{Order: 32, Orders: 256, Names: true, Named: []reference{{Order: needed, Used: false}}}, true, 2*frameTime, false); found != want {
			t.Errorf("before a CRA picture that names picture %d, a loss is found: %v", needed, found)
		}
	}
}

func TestACameraThatAlwaysSkipsNumbersIsSoonBelieved(t *testing.T) {
	var m missing
	for n := range 90 {
		if m.before("h264", numberedSlice("h264", n%30*2), n%30 == 0, frameTime, false) && n > 5 {
			t.Fatalf("picture %d is taken to follow a loss", n)
		}
	}
}

// keyframeOutOfTurnIsFound loses one, and so many pictures after it, so far into the fourth interval of 60.
func keyframeOutOfTurnIsFound(codec string, into, after int, stamp func(n int) time.Duration) bool {
	var m missing
	key := 3*60 + into
	for n := range key {
		m.before(codec, numberedSlice(codec, n%60), n%60 == 0, stamp(n)-stamp(n-1), false)
	}
	return m.before(codec, numberedSlice(codec, after+1), false, stamp(key+after+1)-stamp(key-1), false)
}

func TestTheLossOfAKeyframeThatCameOutOfTurnIsFound(t *testing.T) {
	for _, codec := range []string{"h264", "hevc"} {
		for into := 5; into < 60; into++ {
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
	if testkit.KnownBug(t, `passes for whole at \[17 33 49\]\n`) {
		return
	}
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
