package tcp

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/transport/link"
)

func TestTheKernelGivesUpWithTheLeaseUnlessTheVideoGoesBySubflows(t *testing.T) {
	l, far := plainLink(t)
	lease := Lease{Ends: link.Now().Add(time.Hour), Length: time.Second}
	expect := func(rule string, withTheLease bool) {
		t.Helper()
		withSocket(l.conn, func(fd int) {
			timeout := time.Duration(testkit.Must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))) * time.Millisecond
			if timeout == 0 || timeout <= lease.Length != withTheLease {
				t.Errorf("%s: its timeout is %v", rule, timeout)
			}
		})
	}
	l.Expire(lease)
	expect("a lone connection ends with the lease", true)

	lease.Relieved, lease.Length = true, 2*time.Second
	l.Expire(lease)
	expect("one that only has control messages outlives it", false)

	cutOff(t, far)
	sendOne(t, l, time.Hour)
	expect("until it is given video", true)

	l.expiry.mu.Lock()
	l.expiry.videoAt = l.expiry.videoAt.Add(-time.Second)
	l.expiry.mu.Unlock()
	lease.Length = time.Second
	l.Expire(lease)
	expect("and for as long as that is unacknowledged", true)
}

func TestTheKernelIsNeverLeftTimeForASecondRetransmission(t *testing.T) {
	for rtt := time.Duration(0); rtt < 400*time.Millisecond; rtt += time.Millisecond {
		for _, lease := range []time.Duration{850*time.Millisecond + rtt, 900*time.Millisecond + rtt, 3 * time.Second} {
			rto := 204*time.Millisecond + rtt
			if timeout := UserTimeout(lease, rtt, rto); timeout < rto || timeout >= 2*rto {
				t.Fatalf("at a round trip of %v and a lease of %v, the timeout is %v", rtt, lease, timeout)
			}
		}
	}
}
