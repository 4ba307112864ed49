package tcp

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// onItsWay is a packet of video that left in time, and that the player has yet to be handed.
type onItsWay struct {
	*Link
	// expire makes it due, and has the relay do what it then can.
	expire func()
	// arrive lets it go on, and reports whether the player gets it whole.
	arrive func() bool
}

// heard is all that the relay has been told of it.
type heard struct {
	bytesReceived, bytesAcked uint64
	unacked, sacked           uint32
}

func (w onItsWay) heard() heard {
	info := infoOf(w.conn)
	return heard{info.Bytes_received, info.Bytes_acked, info.Unacked, info.Sacked}
}

// inAProxy has been acknowledged, and read, by a proxy.
func inAProxy(t *testing.T) onItsWay {
	l, proxy := plainLink(t)
	sendOne(t, l, time.Hour)
	whole := nextIsWhole(proxy)
	linktest.Eventually(t, "it is acknowledged", func() bool { return infoOf(l.conn).Unacked == 0 })
	return onItsWay{l, l.Reset, func() bool { return whole }}
}

// lostOnce will be sent again by the kernel, even if the relay has been paused.
func lostOnce(t *testing.T) onItsWay {
	l, far := plainLink(t)
	x, heal := &l.expiry, cutOff(t, far)
	sendOne(t, l, time.Hour)
	pause := func() {
		x.mu.Lock()
		t.Cleanup(x.mu.Unlock)
		x.loan.packets[0].due = link.Now()
	}
	return onItsWay{l, pause, func() bool { heal(); return nextIsWhole(far) }}
}

// behindALoss is in the player's kernel, which hands on nothing past a gap.
func behindALoss(t *testing.T) onItsWay {
	var l *Link
	var far net.Conn
	var heal func()
	lost := []byte{0, 4, 0x80, 200, 0, 0} // RTCP, without which video can be decoded
	linktest.Eventually(t, "the far end has video, behind a gap", func() bool {
		l, far = plainLink(t)
		heal = filter(t, far, // which loses what is short, as often as it is sent
			unix.SockFilter{Code: unix.BPF_LD | unix.BPF_LEN},
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE, K: uint32(len(linktest.FrameAt(0))), Jt: 1},
			unix.SockFilter{Code: unix.BPF_RET},
			unix.SockFilter{Code: unix.BPF_RET, K: math.MaxUint32})
		testkit.Must(l.writer.Write(lost))
		sendOne(t, l, time.Hour)
		linktest.Eventually(t, "the loss is noticed", func() bool { return infoOf(l.conn).Total_retrans > 0 })
		return infoOf(l.conn).Sacked > 0 // unless we stalled between the two, until the window had shut
	})
	spoil := func() {
		x := &l.expiry
		x.mu.Lock()
		defer x.mu.Unlock()
		x.loan.packets[0].due = link.Now()
		x.watchFreshness()
		_, _ = x.loan.pages.WriteAt(linktest.FrameAt(0), int64(len(lost)+framing)) // on one machine the far end shares our pages; on another it has its own
	}
	return onItsWay{l, spoil, func() bool {
		heal()
		_, err := io.ReadFull(far, lost)
		return err == nil && nextIsWhole(far)
	}}
}

// In one twin the packet then arrives in time, so it was right to send it. In the other it is held up until it is due.
func TestUntilItIsOutOfReachVideoThatWillBeLateIsTheSameAsVideoThatWillNot(t *testing.T) {
	for where, send := range map[string]func(*testing.T) onItsWay{"in a proxy": inAProxy, "lost before a pause": lostOnce, "behind a loss": behindALoss} {
		t.Run(where, func(t *testing.T) {
			timely, late := send(t), send(t)
			if a, b := timely.heard(), late.heard(); a != b {
				t.Errorf("the relay could tell %+v from %+v", a, b)
			}
			if !timely.arrive() {
				t.Error("the one that is on time is lost")
			}
			if late.expire(); !late.arrive() {
				t.Error("the late one was kept from the player, so docs/limits.md is out of date")
			}
		})
	}
}
