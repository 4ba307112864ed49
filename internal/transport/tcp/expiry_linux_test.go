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
