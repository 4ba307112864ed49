package relay

import (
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

// Cameras are shed only once the loop has been behind for a while, since a passing stall looks the same.
func TestATokensCamerasNeverPutALoopBehind(t *testing.T) {
	if testkit.KnownBug(t, `others were held up`) {
		return
	}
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
