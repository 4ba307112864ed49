package tcp

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// unacknowledged returns how many written bytes the kernel still holds, sent or not.
func unacknowledged(conn net.Conn) int64 { return queued(conn, unix.SIOCOUTQ) }

// unsent returns how many of those it has yet to send once.
func unsent(conn net.Conn) int64 { return queued(conn, unix.SIOCOUTQNSD) }

// mostUnsent is what unsent may be, where that is not known.
func mostUnsent(conn net.Conn) int64 { return unsent(conn) }

// backlog returns how long those, and so many that are held back, will take to leave, at a congestion window each round trip.
func backlog(conn net.Conn, held int) time.Duration {
	info := infoOf(conn)
	return backlogOf(&info, held)
}

func backlogOf(info *unix.TCPInfo, held int) time.Duration {
	if !windowLimited(info) {
		return 0
	}
	window := max(int64(info.Snd_cwnd)*int64(info.Snd_mss), 1)
	return time.Duration(int64(info.Rtt)*(int64(info.Notsent_bytes)+int64(held))/window) * time.Microsecond
}

// windowLimited reports whether unsent bytes would be waiting for a window, ours or the receiver's.
//
// The kernel also holds them while its own interface has a queue (TCP small queues). That wait
// is the link's, and the reports must be believed about it, or no probe would ever find its limit.
func windowLimited(info *unix.TCPInfo) bool {
	// Segmentation offload stops sending a third of a window early, to send more at once.
	return 3*info.Unacked >= 2*info.Snd_cwnd || info.Snd_wnd < (info.Unacked+1)*info.Snd_mss
}

// tellsWindow reports whether the room in the window can be known. Before Linux 5.4 the receiver's window reads as zero.
func tellsWindow(conn net.Conn) bool { return infoOf(conn).Snd_wnd > 0 }

// inFlight is RFC 6675's pipe, in segments.
func inFlight(info *unix.TCPInfo) int64 {
	return int64(info.Unacked) - int64(info.Sacked) - int64(info.Lost) + int64(info.Retrans)
}

// ready reports whether the congestion window has room for a segment beyond so many, and no loss waits to be sent again.
func ready(conn net.Conn, ahead int) bool {
	info := infoOf(conn)
	if info.State != unix.BPF_TCP_ESTABLISHED || info.Backoff > 0 || info.Sacked > 0 && info.Retrans == 0 {
		return false
	}
	return inFlight(&info)+int64(ahead)+int64(info.Notsent_bytes/max(info.Snd_mss, 1)) < int64(info.Snd_cwnd)
}

// sendNow writes what the kernel will take without waiting. To mark
// the end keeps it from holding segments back, in the hope of more.
func sendNow(conn net.Conn, b []byte) (int, error) {
	n, err := onSocket(conn, b, func(fd int, b []byte) (int, error) {
		return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_EOR|unix.MSG_NOSIGNAL)
	})
	if err == unix.EAGAIN || err == unix.EINTR {
		return 0, nil
	}
	return n, err
}

// onSocket is withSocket for what is called with each frame: on a polled connection it allocates nothing.
func onSocket[T any](conn net.Conn, b []byte, call func(fd int, b []byte) (T, error)) (T, error) {
	if c, ok := conn.(*polled); ok {
		result, err := *new(T), net.ErrClosed
		c.withSocket(func(fd int) { result, err = call(fd, b) })
		return result, err
	}
	result, err := *new(T), net.ErrClosed // these escape
	withSocket(conn, func(fd int) { result, err = call(fd, b) })
	return result, err
}

// transfer sends or receives without waiting, so Go's scheduler need not hear of it.
func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags|unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func describe(conn net.Conn) session.Connection {
	info := infoOf(conn)
	return session.Connection{RoundTrip: time.Duration(info.Min_rtt) * time.Microsecond, Waiting: info.Notsent_bytes > 0, Resent: int(info.Total_retrans)}
}

// infoOf returns zeros for a connection that is closed.
func infoOf(conn net.Conn) unix.TCPInfo {
	info, _ := onSocket(conn, nil, func(fd int, _ []byte) (info unix.TCPInfo, _ error) {
		size := uint32(unix.SizeofTCPInfo) // unix.GetsockoptTCPInfo would allocate
		unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		return info, nil
	})
	return info
}

// useReno sets a connection's congestion control, whatever the host's default.
//
// A feed is paced, and has congestion control of its own, so the kernel's should do
// no more than give way to loss. BBR also paces at the rate that it last saw, which holds
// back keyframes and probes, and every ten seconds sends next to nothing for 200 ms.
// Reno is in every kernel, and any process may choose it.
func useReno(conn net.Conn) {
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
}

func queued(conn net.Conn, request uint) (bytes int64) {
	withSocket(conn, func(fd int) {
		n, _ := unix.IoctlGetInt(fd, request) // fails only for a listener
		bytes = int64(n)
	})
	return bytes
}

// limitRetransmission has the kernel drop the connection when the far end has
// acknowledged nothing for about a lease.
func limitRetransmission(conn net.Conn, lease time.Duration) {
	info := infoOf(conn)
	// Not the RTO as it has backed off: the lease of a subflow that has gone silent is renewed by the others.
	timeout := UserTimeout(lease, time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Rto>>info.Backoff)*time.Microsecond)
	setUserTimeout(conn, timeout)
}

func setUserTimeout(conn net.Conn, timeout time.Duration) {
	withSocket(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
