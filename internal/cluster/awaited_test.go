package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// restart replaces a member with one that has what it saved.
func (w *world) restart(m *member) *member {
	m.dead = true
	next := w.join(m.self)
	next.Await(w.now, m.CameraNews().Live)
	return next
}

func (m *member) denies(camera string) bool {
	return m.DenyByBeats(m.world.now, camera).Reason == session.NoCamera
}

func (m *member) listsAll() bool { return m.Catalogue(m.world.now, Statement{}).Complete() }

// twoWithCameras has a relay with a drone, and one with a mast.
func twoWithCameras() (w *world, a, b *member) {
	w = newWorld("a", "b")
	a, b = w.members[0], w.members[1]
	a.Claim(w.now, Claim{Camera: "drone"})
	b.Claim(w.now, Claim{Camera: "mast"})
	w.run(2 * ExpectedFor)
	return w, a, b
}

func TestNoCameraIsDeniedWhileItMayBeDiallingRelaysThatHaveRestarted(t *testing.T) {
	for _, unready := range []time.Duration{0, time.Minute} {
		w, a, b := twoWithCameras()
		a, b = w.restart(a), w.restart(b)
		a.load.Ready, b.load.Ready = false, false
		w.run(unready)
		a.load.Ready, b.load.Ready = true, true
		w.run(2 * time.Second)
		if a.toldOfMembers("b", b); a.denies("drone") || a.denies("mast") || a.listsAll() || !a.denies("crane") {
			t.Errorf("after %v unready, it awaits %v", unready, a.Awaited())
		}
		b.Claim(w.now, Claim{Camera: "drone"})
		if w.run(ExpectedFor); !a.denies("mast") || !a.listsAll() {
			t.Errorf("after %v unready, it still awaits %v", unready, a.Awaited())
		}
	}
}

func TestAListIsCompleteAsSoonAsTheAwaitedAreBack(t *testing.T) {
	w, a, b := twoWithCameras()
	a, b = w.restart(a), w.restart(b)
	b.Claim(w.now, Claim{Camera: "drone"})
	a.Claim(w.now, Claim{Camera: "mast"})
	if w.run(time.Second); !a.listsAll() {
		t.Errorf("it awaits %v", a.Awaited())
	}
}

func TestARelayThatRestartsAloneAwaitsItsOwnCamerasAndSaysSo(t *testing.T) {
	w, a, b := twoWithCameras()
	a = w.restart(a)
	b.Disclaim("mast")
	w.run(2 * time.Second)
	if a.toldOfMembers("b", b); !slices.Equal(a.Awaited(), []string{"drone"}) {
		t.Errorf("it awaits %v", a.Awaited())
	}
	if b.told("a", Answer{OK: true, Statement: Statement{Address: "a", Awaited: a.Awaited()}}); b.denies("drone") {
		t.Error("its peer denies the camera")
	}
}

func TestARelayWhoseDiskLacksACameraHeedsThePeerThatAwaitsIt(t *testing.T) {
	for _, answers := range []bool{true, false} {
		w, a, b := twoWithCameras()
		a, b = w.restart(a), w.restart(b)
		a.Await(w.now, nil)
		w.run(time.Second)
		if a.told("b", Answer{OK: answers, Statement: Statement{Address: "b", Awaited: b.Awaited()}}); a.listsAll() {
			t.Errorf("the peer answers: %v, and the list is complete", answers)
		}
		if w.run(ExpectedFor); !a.listsAll() {
			t.Errorf("the peer answers: %v, and the list stays incomplete", answers)
		}
	}
}

func TestNobodyDeniesACameraWhoseRelayIsBackWithAnEmptyDisk(t *testing.T) {
	for _, busDown := range []bool{false, true} {
		w, a, b := twoWithCameras()
		w.busDown, a.dead = busDown, true
		a = w.join("a", "b")
		w.run(time.Second)
		a.told("b", Answer{OK: true, Statement: Statement{Address: "b", Here: []string{"mast"}, Awaited: b.LastSeenOn("a")}})
		b.told("a", Answer{OK: true, Statement: Statement{Address: "a", JustStarted: a.JustStarted(w.now)}})
		if a.denies("drone") || b.denies("drone") || a.listsAll() {
			t.Errorf("the Bus is down: %t; its relay denies it: %t, and the peer: %t", busDown, a.denies("drone"), b.denies("drone"))
		}
		w.busDown = false
		if w.run(2 * ExpectedFor); !a.denies("drone") || !b.denies("drone") || !a.listsAll() {
			t.Errorf("the Bus was down: %t, and the camera is awaited for good", busDown)
		}
	}
}

func TestCameraNewsAddsUpToTheWholeAndLeavesOutWhatIsAsItWas(t *testing.T) {
	w := newWorld("a", "b", "c")
	a, random, saved := w.members[0], rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for i := range 200 {
		w.members[1].Claim(w.now, Claim{Camera: fmt.Sprint("mast-", i)})
	}
	a.Await(w.now, map[string]bool{"drone-0": true, "drone-1": false, "mast-0": true, "lost": true})
	w.run(time.Second)
	maps.Copy(saved, a.CameraNews().Live)
	for step := range 300 {
		m, camera := w.members[random.IntN(3)], fmt.Sprint("drone-", random.IntN(8))
		if random.IntN(3) == 0 {
			m.Claim(w.now, Claim{Camera: camera, Epoch: control.Epoch(step)})
		} else {
			m.Disclaim(camera)
		}
		w.run(time.Duration(random.IntN(1500)) * time.Millisecond)
		news := a.CameraNews()
		maps.Copy(saved, news.Live)
		for _, camera := range news.Gone {
			delete(saved, camera)
		}
		touched := a.touched
		a.touched = nil
		whole := a.CameraNews()
		a.touched = touched
		if !maps.Equal(saved, whole.Live) || news.Whole || len(news.Live)+len(news.Gone) > 10 {
			t.Fatalf("step %d: with %+v, %d cameras are saved, of %d", step, news, len(saved), len(whole.Live))
		}
	}
}
