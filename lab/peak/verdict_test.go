//go:build linux

package main

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const ms, frameTime = time.Millisecond, 40 * time.Millisecond

// goodRun is 300 viewers of the middle layer and a camera. The victim's have a picture again after a second, and all have a standby after five.
func goodRun() measurements {
	r := measurements{seconds: slices.Repeat([]second{{load: [relays]float64{0.5, 0.5, 0.5}}}, int((before+after)/time.Second))}
	for i := range 300 {
		s := story{target: 1, places: []place{{-before, i % relays, (i + 1) % relays}, {5 * time.Second, 0, 1}}}
		for at := -10 * time.Second; at < after; at += frameTime {
			s.shown = append(s.shown, shown{at, 1})
		}
		if i%relays == victim {
			s.stop(10*ms, time.Second)
		}
		r.viewers = append(r.viewers, s)
	}
	r.cameras = []story{{places: slices.Clone(r.viewers[0].places)}}
	return r
}

func (s *story) stop(from, until time.Duration) {
	s.shown = slices.DeleteFunc(s.shown, func(f shown) bool { return from <= f.at && f.at < until })
}

func (s *story) lower(until time.Duration) {
	for i, f := range s.shown {
		if f.at > 0 && f.at < until {
			s.shown[i].layer = media.Base
		}
	}
}

func TestWhichRunsPass(t *testing.T) {
	freezeBystanders := func(n int, at time.Duration) func(*measurements) {
		return func(r *measurements) {
			for i := range n {
				r.viewers[relays*i].stop(at, at+250*ms)
			}
		}
	}
	freezeThroughCamera := func(viewers int, until time.Duration) func(*measurements) {
		return func(r *measurements) {
			r.cameras = append(r.cameras, story{places: slices.Clone(r.viewers[victim].places)})
			for i := range viewers {
				r.viewers[relays*i].camera = 1
				r.viewers[relays*i].stop(10*ms, until)
			}
		}
	}
	for _, tc := range []struct {
		rule   string
		change func(*measurements)
		want   int
	}{
		{"the victim's viewers may freeze briefly", func(*measurements) {}, passed},
		{"and so may 1% of the others", freezeBystanders(2, time.Second), passed},
		{"but no more", freezeBystanders(3, time.Second), failed},
		{"those whose camera was on the victim count too", freezeThroughCamera(3, 500*ms), failed},
		{"they may wait for it", freezeThroughCamera(2, 500*ms), passed},
		{"but for no more than a second", freezeThroughCamera(2, 1200*ms), failed},
		{"nobody may freeze after 3 s", freezeBystanders(1, 4*time.Second), failed},
		{"nor stay dark to the end", func(r *measurements) { r.viewers[victim].stop(0, time.Hour) }, failed},
		{"a layer may be lost for a while", func(r *measurements) { r.viewers[0].lower(9 * time.Second) }, passed},
		{"but not for over 10 s", func(r *measurements) { r.viewers[0].lower(11 * time.Second) }, failed},
		{"a viewer needs a standby within 15 s", func(r *measurements) { r.viewers[0].places[1].standby = -1 }, failed},
		{"and so does a camera", func(r *measurements) { r.cameras[0].places[1].standby = -1 }, failed},
		{"one on the lost relay is none", func(r *measurements) { r.viewers[0].places[1].standby = victim }, failed},
		{"freezes before the fault leave it in doubt", freezeBystanders(4, -2*time.Second), unjudged},
		{"as does a stall of the rig's own", func(r *measurements) { r.ownStall = 150 * ms }, unjudged},
		{"or too light a load", func(r *measurements) { clear(r.seconds) }, unjudged},
		{"a wrong frame fails a run even then", func(r *measurements) { r.ownStall, r.viewers[0].wrong = 150*ms, 1 }, failed},
	} {
		r := goodRun()
		tc.change(&r)
		v := judge(r, 0.5, true)
		if v.print(io.Discard); v.status() != tc.want {
			v.print(t.Output())
			t.Errorf("%s: the status is %d, want %d", tc.rule, v.status(), tc.want)
		}
	}
}

func TestWhichFramesAreWrong(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		next  original
		wrong int
	}{
		{"the next of its layer is right", original{captured: frameTime, layer: 1, number: 8}, 0},
		{"so is a keyframe of any", original{captured: 3 * frameTime, number: 10, keyframe: true}, 0},
		{"one after a gap is not", original{captured: 2 * frameTime, layer: 1, number: 9}, 1},
		{"nor one of another layer", original{captured: frameTime, number: 8}, 1},
		{"nor the same moment again", original{number: 7, keyframe: true}, 1},
		{"nor one that is over 400 ms old", original{captured: 10 * ms, layer: 1, number: 8}, 1},
	} {
		var s story
		s.show(100*ms, original{layer: 1, number: 7, keyframe: true})
		if s.show(420*ms, tc.next); s.wrong != tc.wrong {
			t.Errorf("%s: %d are wrong", tc.rule, s.wrong)
		}
	}
}

func TestAGreyFaultPassesIfEverybodyIsGoodInTime(t *testing.T) {
	for lowFor, want := range map[time.Duration]int{goodBy - 500*ms: passed, goodBy + 500*ms: failed} {
		r := goodRun()
		r.viewers[victim].lower(lowFor)
		v := judge(r, 0.5, false)
		if v.grey = true; v.status() != want {
			t.Errorf("with a viewer low for %v, the status is %d", lowFor, v.status())
		}
	}
}
