//go:build linux

package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const relays, victim = 3, 2

// The exit statuses.
const passed, failed, unjudged = 0, 1, 2

// What is promised, from the fault: a picture, the layer that it had, and a standby.
const pictureBy, layerBy, standbyBy = 3 * time.Second, 10 * time.Second, 15 * time.Second

// A viewer on another relay has no video while its camera leaves the victim. It needs no failover of its own, so it has only cameraBy.
const cameraBy = time.Second

// measurements is all that a run has measured.
type measurements struct {
	cameras, viewers []story
	seconds          []second // from the start
	ownStall         time.Duration
}

// watched returns for how long the run went on after the fault.
func (r measurements) watched() time.Duration {
	return time.Duration(len(r.seconds))*time.Second - before
}

// cameraOn returns the relay that a viewer's camera was on at the fault.
func (r measurements) cameraOn(viewer story) int { return r.cameras[viewer.camera].placeAt(0).active }

// second is what was measured in one.
type second struct {
	load   [relays]float64 // each relay's share of the CPU that it was left
	stolen float64         // the share of the survivors' cores that the machine's host took
	offers int64
}

// verdict is the judgement of a run.
type verdict struct {
	measurements
	lost bool          // the victim is
	grey bool          // only goodBy is promised
	owed []media.Layer // by viewer: its lowest in the last 3 s before the fault

	load, stolen            float64
	bystanders, frozen, hit int           // the last were on the victim
	through                 int           // of the frozen bystanders, those whose cameras were on the victim
	late, low, bare         int           // who missed each promise
	goodFrom                time.Duration // for everybody
	stayed                  int           // on the victim, to the end
	wrong, frames           int
	worstGood               float64 // the mean for the worst 1%
	doubts                  []string
}

func judge(r measurements, wantedLoad float64, lost bool) *verdict {
	const calm = 5 // seconds before the fault
	v := &verdict{measurements: r, lost: lost, bare: r.withoutStandby(standbyBy, lost)}
	watched := r.seconds[before/time.Second-calm:]
	for i, s := range watched {
		if i < calm {
			v.load += (s.load[0] + s.load[1]) / 2 / calm
		}
		v.stolen += s.stolen / float64(len(watched))
	}
	var good []float64
	troubled, unsettled := 0, 0
	for _, s := range r.viewers {
		owed := s.between(-3*time.Second, 0, 0).lowest
		p, wasOn := s.between(0, r.watched(), owed), s.placeAt(0).active
		v.owed, good = append(v.owed, owed), append(good, p.good)
		v.wrong, v.frames = v.wrong+s.wrong, v.frames+len(s.shown)
		troubled += count(s.between(-calm*time.Second, 0, 0).gap > freeze)
		unsettled += count(owed < s.target)
		v.hit += count(wasOn == victim)
		through := r.cameraOn(s) == victim && wasOn != victim
		v.through += count(through && p.gap > freeze)
		v.frozen += count(wasOn != victim && p.gap > freeze)
		v.late += count(p.thawed > pictureBy || through && p.thawed > cameraBy)
		v.low += count(p.spoilt > layerBy)
		v.goodFrom, v.stayed = max(v.goodFrom, p.spoilt), v.stayed+count(s.placeAt(r.watched()).active == victim)
	}
	v.bystanders = len(r.viewers) - v.hit
	slices.Sort(good)
	worst := good[:max(len(good)/100, 1)]
	for _, share := range worst {
		v.worstGood += share / float64(len(worst))
	}
	v.doubt(100*troubled > len(r.viewers), "%d viewers froze before the fault", troubled)
	v.doubt(10*unsettled > len(r.viewers), "%d viewers were under their layer before the fault", unsettled)
	v.doubt(6*v.hit < len(r.viewers), "only %d viewers were on the victim", v.hit)
	v.doubt(v.load > wantedLoad+0.1 || v.load < wantedLoad-0.1, "the load was %.2f", v.load)
	v.doubt(r.ownStall > freeze/2, "the clients' own loop stalled for %v", r.ownStall)
	v.doubt(v.stolen > 0.05, "the machine's host took %.0f%% of the cores", 100*v.stolen)
	return v
}

func count(does bool) int {
	if does {
		return 1
	}
	return 0
}

func (v *verdict) doubt(does bool, format string, a ...any) {
	if does {
		v.doubts = append(v.doubts, fmt.Sprintf(format, a...))
	}
}

// withoutStandby counts cameras and viewers. One on a relay that is lost is none.
func (r measurements) withoutStandby(at time.Duration, lost bool) (n int) {
	for _, s := range slices.Concat(r.cameras, r.viewers) {
		standby := s.placeAt(at).standby
		n += count(standby < 0 || lost && at > 0 && standby == victim)
	}
	return n
}

func (v *verdict) status() int {
	switch {
	case v.wrong > 0: // which nothing excuses
		return failed
	case len(v.doubts) > 0:
		return unjudged
	case v.grey && v.goodFrom > goodBy:
		return failed
	case v.grey:
	case 100*v.frozen > v.bystanders, v.late+v.low+v.bare > 0:
		return failed
	}
	return passed
}

func (v *verdict) print(out io.Writer) {
	fmt.Fprintln(out, "second  load of each relay  stolen  offers  frozen  low  no standby")
	for at := -3 * time.Second; at < v.watched(); at += time.Second {
		s, frozen, low := v.seconds[(before+at)/time.Second], 0, 0
		for i, viewer := range v.viewers {
			p := viewer.between(at, at+time.Second, 0)
			frozen, low = frozen+count(p.gap > freeze), low+count(p.lowest < v.owed[i])
		}
		fmt.Fprintf(out, "%6d  %.2f  %7.0f%%  %6d  %6d  %3d  %10d\n", at/time.Second, s.load, 100*s.stolen, s.offers, frozen, low, v.withoutStandby(at+time.Second, v.lost))
	}
	fmt.Fprintf(out, "load %.0f%%; bystanders frozen %d of %d; frozen after %v: %d; off their layer after %v: %d; no standby at %v: %d; worst 1%% good %.0f%%; wrong frames %d of %d; the host took %.1f%%; %d of the frozen had their camera on the victim\n",
		100*v.load, v.frozen, v.bystanders, pictureBy, v.late, layerBy, v.low, standbyBy, v.bare, 100*v.worstGood, v.wrong, v.frames, 100*v.stolen, v.through)
	if v.grey {
		fmt.Fprintf(out, "everybody had a good picture from %.1f s; %d of the victim's %d viewers were there at the end\n", v.goodFrom.Seconds(), v.stayed, v.hit)
	}
	v.printFrozen(out)
	for _, doubt := range v.doubts {
		fmt.Fprintln(out, "in doubt:", doubt)
	}
	fmt.Fprintln(out, [...]string{passed: "PASS", failed: "FAIL", unjudged: "NOT JUDGED"}[v.status()])
}

// printFrozen describes the first few viewers who froze, though they were not on the victim.
func (v *verdict) printFrozen(out io.Writer) {
	left := 10
	for i, s := range v.viewers {
		if p, was := s.between(0, v.watched(), 0), s.placeAt(0); left > 0 && was.active != victim && p.gap > freeze {
			left--
			fmt.Fprintf(out, "viewer %d, on relay %d, froze for %d ms, and last thawed at %.2f s on relay %d; its camera, number %d, was on relay %d\n",
				i, was.active, p.gap.Milliseconds(), p.thawed.Seconds(), s.placeAt(p.thawed).active, s.camera, v.cameraOn(s))
		}
	}
}
