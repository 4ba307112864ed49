package media_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const interval = 40 * ms

// encoder writes frames of two packets to a track, with a keyframe every 100.
type encoder struct {
	media.Track
	frames int
	random *rand.Rand
}

func newEncoder() *encoder { return &encoder{random: rand.New(rand.NewPCG(1, 1))} }

func (e *encoder) now() units.Instant { return start.Add(time.Duration(e.frames) * interval) }

func stamp(frame int) media.Timestamp { return nearWrap.Add(time.Duration(frame) * interval) }

func (e *encoder) run(d time.Duration, rate units.Bitrate) { e.film(d, rate, 1) }

// film runs on a scene whose motion calls for that share of the rate.
func (e *encoder) film(d time.Duration, rate units.Bitrate, motion float64) {
	for range d / interval {
		keyframe, ratio := e.frames%100 == 0, motion*96.0/99*(1+0.15*e.random.NormFloat64())
		if keyframe {
			ratio = 4
		}
		payload := make([]byte, rate.Times(ratio).In(interval)/2)
		for _, last := range []bool{false, true} {
			e.Append(e.now(), media.Packet{Timestamp: stamp(e.frames), Captured: e.now(), First: !last, Last: last, Keyframe: keyframe, Payload: payload})
		}
		e.frames++
	}
}

func TestATrackKeepsAllThatCanStillBeOnTimeAndLittleMore(t *testing.T) {
	e := newEncoder()
	e.run(time.Minute, units.Mbps)
	const onTime = media.Index(2 * media.Deadline / interval)
	for i := e.Head() - onTime; i < e.Head(); i++ {
		if p := e.At(i); p == nil || p.Timestamp != stamp(int(i/2)) {
			t.Fatalf("packet %d of %d is gone, or is another", i, e.Head())
		}
	}
	if e.At(e.Head()-3*onTime) != nil || e.At(e.Head()) != nil {
		t.Error("it holds a packet three deadlines old, or one yet to come")
	}
}

func TestAFloodCannotGrowATrackWithoutEnd(t *testing.T) {
	var track media.Track
	for range 20_000 {
		track.Append(start, media.Packet{Captured: start})
	}
	if track.At(10_000) != nil {
		t.Error("it holds 10,000 packets")
	}
}

func TestATrackOwnsItsPayloads(t *testing.T) {
	var track media.Track
	buffer := []byte{1}
	track.Append(start, media.Packet{Payload: buffer})
	if buffer[0] = 2; track.At(0).Payload[0] != 1 {
		t.Error("a payload changed with the writer's buffer")
	}
}

func TestClearingNeverReusesAnIndex(t *testing.T) {
	e := newEncoder()
	e.run(time.Second, units.Mbps)
	head := e.Head()
	if e.Clear(); e.Head() != head || e.At(head-1) != nil || e.Rung(e.now()).Rate != 0 {
		t.Errorf("head %d, last packet %v, rung %+v; want %d and nothing else", e.Head(), e.At(head-1), e.Rung(e.now()), head)
	}
}

func TestNewestFindsOnlyTheEndOfAWholeFrame(t *testing.T) {
	e := newEncoder()
	e.run(5*interval, units.Mbps)
	e.Append(e.now(), media.Packet{Timestamp: stamp(5), Captured: e.now(), First: true})
	for frame, want := range map[int]media.Index{2: 5, 5: 9} {
		if got, ok := e.Newest(stamp(frame)); !ok || got != want {
			t.Errorf("up to frame %d: got packet %d, want %d", frame, got, want)
		}
	}
	if _, ok := e.Newest(stamp(-1)); ok {
		t.Error("found a frame before the first")
	}
}

func TestALayersRateIsMeasured(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		then   func(*encoder) // after a minute at 1 Mbps
		want   units.Bitrate
		within float64
	}{
		{"well inside the 5% band", func(*encoder) {}, units.Mbps, 0.015},
		{"a rise is followed in seconds", func(e *encoder) { e.run(6*time.Second, 2*units.Mbps) }, 2 * units.Mbps, 0.1},
		{"and a fall", func(e *encoder) { e.run(6*time.Second, units.Mbps/2) }, units.Mbps / 2, 0.1},
		{"a leap in a few frames", func(e *encoder) { e.film(6*interval, units.Mbps, 8) }, 8 * units.Mbps, 0.25},
		{"a still scene may move again", func(e *encoder) { e.film(5*time.Minute, units.Mbps, 0.1) }, units.Mbps, 0.015},
		{"but is at last taken to stay so", func(e *encoder) { e.film(11*time.Minute, units.Mbps, 0.5) }, units.Mbps / 2, 0.06},
		{"an encoder that overshoots for a moment does not move it", func(e *encoder) {
			e.film(time.Minute+time.Second, units.Mbps, 0.1)
			e.film(interval, units.Mbps, 7)
			e.film(3*interval, units.Mbps, 0.7)
		}, units.Mbps, 0.015},
		{"nor does one that sharpens a keyframe, and then skips", func(e *encoder) {
			e.film(4*interval, units.Mbps, 9)
			e.frames += 20
			e.run(2*interval, units.Mbps)
		}, units.Mbps, 0.015},
		{"a declared rate counts, though it was never reached", func(e *encoder) { e.Declare(3 * units.Mbps) }, 3 * units.Mbps, 0},
		{"and one that is exceeded does not", func(e *encoder) { e.Declare(units.Mbps / 2) }, units.Mbps, 0.015},
		{"frames lost on the way do not lower it", func(e *encoder) {
			for range 20 {
				e.frames += 10
				e.run(time.Second, units.Mbps)
			}
		}, units.Mbps, 0.03},
	} {
		e := newEncoder()
		e.run(time.Minute, units.Mbps)
		tc.then(e)
		if got := e.Rung(e.now()); math.Abs(float64(got.Rate)/float64(tc.want)-1) > tc.within || !got.Live {
			t.Errorf("%s: got %+v, want %v within %v%%", tc.rule, got, tc.want, 100*tc.within)
		}
	}
}

func TestAStillSceneLeavesSomeOfTheRateUnused(t *testing.T) {
	e := newEncoder()
	e.run(time.Minute, units.Mbps)
	e.film(6*time.Second, units.Mbps, 0.5)
	if got := e.Rung(e.now()); math.Abs(float64(got.Current())/float64(525*units.Kbps)-1) > 0.1 {
		t.Errorf("got %+v, want 525 kbps in use, keyframes included, within 10%%", got)
	}
}

func TestALayerThatStopsIsNoticed(t *testing.T) {
	e := newEncoder()
	e.run(5*time.Second, units.Mbps)
	if hiccup, end := e.Rung(e.now().Add(300*ms)), e.Rung(e.now().Add(time.Second)); !hiccup.Live || end.Live {
		t.Errorf("live after 300 ms: %v; after 1 s: %v", hiccup.Live, end.Live)
	}
}

func TestARungFromNearerTheCameraStandsOnlyWhileItIsRepeated(t *testing.T) {
	var track media.Track
	told := media.Rung{Live: true, Rate: units.Mbps}
	track.Adopt(start, told)
	if soon, later := track.Rung(start.Add(time.Second)), track.Rung(start.Add(10*time.Second)); soon != told || later.Live {
		t.Errorf("after 1 s: %+v; after 10 s: %+v", soon, later)
	}
}

func TestAKeyframeThatCameBeforeTheClockWasKnownStillShowsHowLongItTook(t *testing.T) {
	var track media.Track
	for _, after := range []time.Duration{0, 50 * ms} {
		now := start.Add(after)
		track.Append(now, media.Packet{Captured: now, First: after == 0, Last: after != 0, Keyframe: true, Payload: make([]byte, 1000)})
	}
	if got := track.Arrival(start.Add(time.Second)); got.Whole-got.First != 50*ms {
		t.Errorf("got %+v, want it whole 50ms after its first packet", got)
	}
}

func TestWhatWasJustMissedIsNeverFromBeforeTheNight(t *testing.T) {
	for _, night := range []time.Duration{time.Hour, 7 * time.Hour, 13 * time.Hour} {
		var track media.Track
		for _, at := range []time.Duration{time.Second, time.Second + night} {
			now := units.Instant(at)
			track.Append(now, media.Packet{First: true, Last: true, Keyframe: true, Captured: now, Timestamp: media.Timestamp(0).Add(at)})
		}
		if from := track.JustMissed(); from != 1 {
			t.Errorf("after %v it begins at packet %d", night, from)
		}
	}
}
