package relay

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

var cameraPacket = append(wire.Header{PayloadType: 96, SSRC: 1}.Append(nil, session.Extensions{}), 0x10, 0)

// sendForATick has each of one token's cameras send some packets, or else dial. It returns how many sent.
func (b *bench) sendForATick(sessions []session.ID, packets int) (sending int) {
	for i, id := range sessions {
		if id == 0 || b.closed[id] {
			request := by(office, encoder)
			request.Camera = strconv.Itoa(i)
			sessions[i], _ = b.offer(request)
			continue
		}
		for range packets {
			b.parties[id].(metered).takes(b.now, cameraPacket)
		}
		sending++
	}
	return sending
}

func TestATokenWhoseCamerasSaturateALoopGivesWayBeforeAnyViewer(t *testing.T) {
	for _, tc := range []struct {
		rule         string
		cameras      int
		carried      float64 // so many fill the loop
		least, most  int     // that are left
		viewerIsKept bool
	}{
		{"a loop that keeps up has them all", 90, 100, 90, 90, true},
		{"one that cannot keeps some, though the rest dial again and again", 180, 100, 30, 90, true},
		{"a token within its share loses none on a host that is slow", 30, 10, 30, 30, false},
	} {
		b, sessions := newBench(10), make([]session.ID, tc.cameras)
		own, _ := b.offer(by(ada, encoder))
		viewer, _ := b.offer(by(ada, insister))
		sending, behind := 0, time.Duration(0)
		for range 300 {
			b.ping(viewer, 1, b.now)
			b.Receive(b.now, b.now, own, cameraPacket)
			sending = b.sendForATick(sessions, 100)
			share := float64(sending) / tc.carried
			if b.run(100 * ms); share > 1 {
				b.Delayed(b.now.Add(-80*ms), b.now)
				behind += 100 * ms
			}
			b.Worked(b.now, session.Work{Loop: min(share, 1)})
		}
		if sending < tc.least || sending > tc.most || b.closed[own] || tc.viewerIsKept && (b.closed[viewer] || behind > 4*time.Second) {
			t.Errorf("%s: %d are left, after %v behind; the other camera is closed: %v; its viewer: %v", tc.rule, sending, behind, b.closed[own], b.closed[viewer])
		}
	}
}

func TestCamerasThatWereShedWhileAHostTookTheCPUAreSoonBack(t *testing.T) {
	for usual, within := range map[float64]time.Duration{0.35: 5 * time.Second, 0.75: 20 * time.Second} {
		b, sessions := newBench(10), make([]session.ID, 420)
		work := func(d time.Duration, share float64) (sending int) {
			for range d / (100 * ms) {
				sending = b.sendForATick(sessions, 1)
				if b.run(100 * ms); share == 1 {
					b.Delayed(b.now.Add(-80*ms), b.now)
				}
				b.Worked(b.now, session.Work{Loop: share})
			}
			return sending
		}
		work(20*time.Second, usual)
		left := work(8*time.Second, 1)
		if back := work(within, usual); left == len(sessions) || back < len(sessions) {
			t.Errorf("on a loop that is %v busy, %d were left, and %d are there after %v", usual, left, back, within)
		}
	}
}

func TestATokensCamerasNeverPutALoopBehind(t *testing.T) {
	b, sessions, behind := newBench(10), make([]session.ID, 180), time.Duration(0)
	for range 100 {
		share := float64(b.sendForATick(sessions, 100)) / 100
		if b.run(100 * ms); share > 1 {
			b.Delayed(b.now.Add(-80*ms), b.now)
			behind += 100 * ms
		}
		b.Worked(b.now, session.Work{Loop: min(share, 1)})
	}
	if behind > 4*time.Second {
		t.Fatalf("it was behind for %v", behind)
	}
	if behind > 200*ms {
		t.Errorf("others were held up for %v", behind)
	}
}

// workForATick has the loop take a share of its time, and fall behind if that is more than all of it.
func (b *bench) workForATick(share float64) (behind time.Duration) {
	if b.run(100 * ms); share > 1 {
		b.Delayed(b.now.Add(-80*ms), b.now)
		behind = 100 * ms
	}
	b.Worked(b.now, session.Work{Loop: min(share, 1)})
	return behind
}

func TestCamerasThatSpeedUpAreShedBeforeOthersFreeze(t *testing.T) {
	for how, packets := range map[string]func(tick int) int{
		"all at once": func(tick int) int { return 20 + 180*min(tick/600, 1) },
		"slowly":      func(tick int) int { return 20 + tick/10 },
	} {
		b, sessions, behind := newBench(10), make([]session.ID, 150), time.Duration(0)
		for tick := range 700 {
			if d := b.workForATick(float64(b.sendForATick(sessions, packets(tick))*packets(tick)) / 10_000); d == 0 {
				behind = 0
			} else if behind += d; behind > 400*ms {
				t.Fatalf("%s: others were held up for %v", how, behind)
			}
		}
	}
}

// A thread that mostly sleeps is favoured, so a loop on a shared core seems half idle until it is saturated.
func TestCamerasDoNotKeepSaturatingALoopThatSeemsToHaveRoom(t *testing.T) {
	b, sessions, behind, sending := newBench(10), make([]session.ID, 180), time.Duration(0), 0
	for range 600 {
		sending = b.sendForATick(sessions, 100)
		share := float64(sending) / 100
		if share <= 1 {
			share /= 4
		}
		behind += b.workForATick(share)
	}
	if behind > time.Second || sending < 70 {
		t.Errorf("it was behind for %v of a minute, and has %d cameras", behind, sending)
	}
}

func TestNoCameraIsShedForWhatPasses(t *testing.T) {
	type tick struct {
		pause   time.Duration
		packets int
		share   float64
	}
	for what, ticks := range map[string][]tick{
		"a pause, and its backlog":     {{600 * ms, 0, 2}, {0, 200, 2}, {0, 200, 2}, {0, 150, 1.5}},
		"keyframes that come together": {{0, 250, 2}},
		"a slow second of the host's":  slices.Repeat([]tick{{0, 50, 2}}, 10),
	} {
		b, sessions := newBench(10), make([]session.ID, 150)
		for _, k := range slices.Concat(slices.Repeat([]tick{{0, 50, 0.5}}, 600), ticks, []tick{{0, 50, 0.5}}) {
			b.now = b.now.Add(k.pause)
			b.sendForATick(sessions, k.packets)
			b.workForATick(k.share)
		}
		if b.counts.Refused > 0 {
			t.Errorf("%s: cameras were put out or refused %d times", what, b.counts.Refused)
		}
	}
}

// A turn reads all that has come before it acts, which takes as much longer as the loop is overloaded.
func TestCamerasThatSpeedUpOnAStarvedHostFreezeNobody(t *testing.T) {
	if testkit.KnownBug(t, `others froze`) {
		return
	}
	const carried = 3500 // packets in a tick, as on a quarter of a core
	b, sessions, behind := newBench(10), make([]session.ID, 170), time.Duration(0)
	for _, packets := range slices.Concat(slices.Repeat([]int{4}, 100), slices.Repeat([]int{105}, 20)) {
		share := float64(b.sendForATick(sessions, packets)*packets) / carried
		for range int(share) - 1 { // they go on sending while the turn lasts
			b.now, behind = b.now.Add(100*ms), behind+100*ms
			b.sendForATick(sessions, packets)
		}
		behind += b.workForATick(share)
	}
	if behind > 3600*ms {
		t.Fatalf("it was behind for %v", behind)
	} else if behind > 400*ms {
		t.Errorf("others froze for %v", behind)
	}
}
