package player

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// sleeper is a rig with a camera and a screen, on a computer whose monotonic clock leaves out its sleep.
type sleeper struct {
	*rig
	slept  time.Duration
	unseen bool // its wall clock stood still too
	seq    uint16
	// The true ages of the oldest frame that was drawn, and of the oldest that was called live.
	oldest, oldestLive time.Duration
}

func newSleeper() *sleeper {
	s := &sleeper{rig: newRig(nil)}
	s.pong = control.Pong{Layer: media.NoLayer, HasClock: true}
	s.Player = New(s.now, Config{Camera: "mast", Relays: []session.Address{"relay"}, Network: &s.network, Rand: rand.New(rand.NewPCG(1, 1))}, s)
	s.wait(time.Second)
	return s
}

func (s *sleeper) truly() units.Instant    { return s.now.Add(s.slept) }
func (s *sleeper) camera() media.Timestamp { return media.Timestamp(0).Add(time.Duration(s.truly())) }

func (s *sleeper) wait(d time.Duration) {
	for range d / ms {
		s.pong.Clock, s.ahead = s.camera().Add(roundTrip/2), s.slept
		s.run(ms)
	}
}

// frame brings the next frame, which is truly so old.
func (s *sleeper) frame(age time.Duration) {
	s.seq++
	vp8 := append([]byte{0x10, byte(min(s.seq-1, 1))}, make([]byte, 1000)...)
	header := wire.Header{PayloadType: 96, Marker: true, Seq: s.seq, Timestamp: s.camera().Add(-age)}
	s.Receive(s.now, s.now, s.told.Connection, append(header.Append(nil, session.Extensions{}), vp8...))
}

func (s *sleeper) play(frames int, age time.Duration) {
	for range frames {
		s.wait(33 * ms)
		s.frame(age)
	}
}

func (s *sleeper) Decode(f media.Frame) bool {
	wall := s.truly()
	if s.unseen {
		wall = s.now
	}
	if s.Draw(s.now, int64(wall)+1, f.Captured, s.now, 0) {
		age := s.camera().Sub(f.Timestamp)
		if s.oldest = max(s.oldest, age); s.now <= s.Picture().LiveUntil {
			s.oldestLive = max(s.oldestLive, age)
		}
	}
	return true
}

// The relay goes on sending for a lease, and TCP, or a proxy, keeps that for the computer's waking.
func TestFramesThatWereSentDuringASleepAreNotDrawn(t *testing.T) {
	s := newSleeper()
	s.play(100, 50*ms)
	s.slept = 10 * time.Second
	s.wait(200 * ms)
	for n := range 20 {
		s.wait(10 * ms)
		s.frame(s.slept + 50*ms + 200*ms + time.Duration(n+1)*(10-33)*ms)
	}
	if s.wait(200 * ms); s.oldest > media.Deadline {
		t.Errorf("a frame %v old was drawn, and one %v old was called live", s.oldest, s.oldestLive)
	}
}

// A virtual machine's host may hold both of its clocks. Until a frame from the future or a relay's answer
// shows that, its state is that of one which never stopped.
func TestNoFrameThatWaitedIsDrawnAfterTheFirstSignOfAPauseOfBothClocks(t *testing.T) {
	const pause = 10 * time.Second
	for sign, show := range map[string]func(*sleeper){
		"a frame from the future": func(s *sleeper) { s.frame(pause - 100*ms) },
		"a Pong":                  func(s *sleeper) { s.wait(250*ms + roundTrip) },
	} {
		for waited := range 3 { // the frames that come before it
			s := newSleeper()
			s.unseen = true
			s.play(100, 50*ms)
			s.slept = pause
			stamp := s.camera().Add(-pause - 50*ms)
			next := func() {
				stamp = stamp.Add(33 * ms)
				s.frame(s.camera().Sub(stamp))
			}
			for range waited {
				next()
			}
			if show(s); s.oldest == 0 {
				t.Fatal("nothing was drawn before the pause")
			}
			s.oldest = 0
			for range 30 { // a lease's worth
				next()
			}
			if s.wait(time.Second); s.oldest > media.Deadline {
				t.Errorf("after %d frames and %s, a frame %v old was drawn", waited, sign, s.oldest)
			}
		}
	}
}

// What waited comes in a burst, and soon seems to be from the future.
func TestAPictureIsNotLiveOnceAFrameHasShownAPauseOfBothClocks(t *testing.T) {
	s := newSleeper()
	s.unseen = true
	s.play(100, 50*ms)
	s.slept = 10 * time.Second
	for n := range 30 { // a lease's worth
		s.frame(s.slept + 50*ms - time.Duration(n+1)*33*ms)
	}
	for since := ms; since < 500*ms; since += ms {
		if s.wait(ms); s.now <= s.Picture().MovingUntil {
			t.Fatalf("%v later, a picture that is %v old moves for %v more", since, s.slept, s.Picture().MovingUntil.Sub(s.now))
		}
	}
}

// A virtual machine is paused for a moment. Later its link fills.
func TestAShortSleepDoesNotMakeLaterFramesSeemYounger(t *testing.T) {
	pauseAndFill(t, newSleeper())
}

func TestNorDoesAPauseThatOnlyTheRelaysClockShows(t *testing.T) {
	s := newSleeper()
	s.unseen = true
	pauseAndFill(t, s)
}

func TestThePictureGoesOnAfterAStepOfTheWallClock(t *testing.T) {
	for _, d := range []time.Duration{20 * ms, 180 * ms, 8 * time.Hour} {
		s := newSleeper()
		s.play(100, 50*ms)
		s.Clocks(s.now, int64(s.now.Add(d))+1)
		s.Clocks(s.now, int64(s.now)+1)
		if s.play(12, 50*ms); s.now > s.Picture().LiveUntil {
			t.Errorf("400 ms after a step of %v it is not live", d)
		}
	}
}

func pauseAndFill(t *testing.T, s *sleeper) {
	s.play(100, 150*ms)
	s.slept = 180 * ms
	for n := range 5 { // what came meanwhile
		s.frame(150*ms + s.slept - time.Duration(n+1)*33*ms)
	}
	s.play(600, 150*ms)
	for age := 150 * ms; age < 600*ms; age += 5 * ms {
		s.play(1, age)
	}
	if s.oldest > media.Deadline {
		t.Errorf("20 s after a sleep of %v, a frame %v old was drawn, and one %v old was called live", s.slept, s.oldest, s.oldestLive)
	}
}

// The same link, with no sleep.
func TestWithNoSleepNoFrameOfAFillingLinkIsDrawnLate(t *testing.T) {
	s := newSleeper()
	s.play(700, 150*ms)
	for age := 150 * ms; age < 600*ms; age += 5 * ms {
		s.play(1, age)
	}
	if s.oldest == 0 || s.oldest > media.Deadline {
		t.Errorf("the oldest frame drawn was %v old", s.oldest)
	}
}
