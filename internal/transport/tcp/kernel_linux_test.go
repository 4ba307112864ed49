package tcp

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

func TestAConnectionUsesRenoAndTellsOfItsBacklog(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := testkit.Must(net.Dial("tcp", listener.Addr().String())) // and reads nothing
	defer far.Close()
	var count link.Counters
	l := NewICE(testkit.Must(listener.Accept()), &count)
	defer l.Reset()
	l.Serve(nobody{})

	withSocket(l.conn, func(fd int) {
		if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "reno" {
			t.Errorf("its congestion control is %q", name)
		}
	})
	if wait := backlog(l.conn, 0); wait != 0 {
		t.Errorf("an idle connection has a backlog of %v", wait)
	}
	linktest.Eventually(t, "a backlog, and drops beyond it", func() bool {
		for range 100 {
			l.Write([]link.Train{{Datagrams: [][]byte{linktest.Video(1, 1200)}}}, units.Never)
		}
		return backlog(l.conn, 0) > 0 && count.Dropped[link.Overflow].Load() > 0
	})
}

// The far socket stands for a proxy: it acknowledges everything at once, though the viewer is far away.
func TestBehindAProxyALapsedLeaseThatIsNotRenewedBreaksTheConnection(t *testing.T) {
	for _, tc := range []struct {
		rule                  string
		roundTrip             time.Duration
		video, renewed, reset bool
	}{
		{"the proxy may hold video", time.Hour, true, false, true},
		{"a viewer that is still there keeps its connection", time.Hour, true, true, false},
		{"so does one that was sent no video", time.Hour, false, false, false},
		{"with no proxy, what was acknowledged has arrived", 0, true, false, false},
	} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		var count link.Counters
		l := NewICE(testkit.Must(listener.Accept()), &count)
		defer l.Reset()
		lease := func(left time.Duration) {
			l.expiry.set(Lease{Ends: link.Now().Add(left), Length: time.Hour, RoundTrip: tc.roundTrip})
		}

		lease(time.Hour)
		l.expiry.timer.Stop()
		l.expiry.timer = time.AfterFunc(time.Hour, func() {}) // the test says when time is up
		for tc.video && count.PacketsOut.Load() == 0 {
			l.Write([]link.Train{{Datagrams: [][]byte{linktest.Video(1, 1200)}}}, units.Never)
			linktest.Eventually(t, "it is acknowledged", func() bool { return l.waiting.Load() == 0 && unacknowledged(l.conn) == 0 })
		}
		lease(0)
		if l.expiry.enforce(); count.ExpiredConnections.Load() > 0 {
			t.Errorf("%s: no renewal was waited for", tc.rule)
		}
		if tc.renewed {
			lease(time.Hour)
		}
		l.expiry.renewBy = min(l.expiry.renewBy, link.Now())
		l.expiry.enforce()
		if reset := count.ExpiredConnections.Load() > 0; reset != tc.reset {
			t.Errorf("%s: reset = %v", tc.rule, reset)
		}
	}
}

func TestOnlyAWaitForAWindowIsABacklog(t *testing.T) {
	const mss, ample = 1400, 1 << 20
	for _, tc := range []struct {
		rule string
		info unix.TCPInfo
		want bool
	}{
		{"the congestion window is full", unix.TCPInfo{Unacked: 10, Snd_cwnd: 10, Snd_wnd: ample}, true},
		{"the receiver's is closed", unix.TCPInfo{Snd_cwnd: 10}, true},
		{"both have room, so the host's own interface is the bottleneck", unix.TCPInfo{Unacked: 4, Snd_cwnd: 10, Snd_wnd: ample}, false},
	} {
		if tc.info.Snd_mss = mss; windowLimited(&tc.info) != tc.want {
			t.Errorf("%s: limited by a window is %t", tc.rule, !tc.want)
		}
	}
}
