package tcp

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// window is what the kernel last said of a connection, if it has been given nothing since. A feed
// asks twice for each packet, and on a connection that keeps up one answer does for a whole frame.
type window struct {
	at      units.Instant
	spare   int  // bytes that could leave at once, at the least
	drained bool // it has nothing unsent, which stays so until the next write
}

func (w *window) wrote() { *w = window{} }

func (w *window) look(conn net.Conn) unix.TCPInfo {
	w.at = link.Now() // first, so that a pause makes the answer old
	info := infoOf(conn)
	w.spare, w.drained = roomOf(&info, int64(info.Unacked)*int64(info.Snd_mss)+int64(info.Notsent_bytes)), info.Notsent_bytes == 0
	return info
}

// backlog returns how long what is unsent, and so many bytes that are held back, will take to leave.
func (w *window) backlog(conn net.Conn, held int) time.Duration {
	if w.drained && held == 0 {
		return 0
	}
	info := w.look(conn)
	return backlogOf(&info, held)
}

// room returns how many more bytes both windows would let leave at once, or at least as many as are wanted.
func (w *window) room(conn net.Conn, wanted int) int {
	if link.Now().Sub(w.at) > soonestLook {
		w.look(conn)
	}
	if w.spare >= wanted {
		return w.spare
	}
	queued := unacknowledged(conn) // first, so that an acknowledgement between the two errs toward less
	info := infoOf(conn)
	return roomOf(&info, queued)
}

func roomOf(info *unix.TCPInfo, queued int64) int {
	if info.State != unix.BPF_TCP_ESTABLISHED && info.State != unix.BPF_TCP_CLOSE_WAIT {
		return math.MaxInt // nothing will leave, and a write says so
	}
	ours := (int64(info.Snd_cwnd)-inFlight(info))*int64(info.Snd_mss) - int64(info.Notsent_bytes)
	return int(min(ours, int64(info.Snd_wnd)-queued))
}
