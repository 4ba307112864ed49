package udp

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// sleeper is a way to sleep on an epoll set, which it owns.
type sleeper interface {
	// sleep returns at until, when the set is ready, or after a wake.
	sleep(until units.Instant) error
	Wake() // from any goroutine
	Close()
}

// goroutineSleeper has Go's own poller watch the set, so a sleeping loop holds
// no thread and a process can have thousands. But every datagram wakes that
// poller, and its timers are good to a millisecond only.
type goroutineSleeper struct {
	file  *os.File
	raw   syscall.RawConn
	ready func(uintptr) bool
	woken atomic.Bool
}

func newGoroutineSleeper(epoll int, ready func() bool) (sleeper, error) {
	err := unix.SetNonblock(epoll, true) // which is how NewFile knows to watch it
	s := &goroutineSleeper{file: os.NewFile(uintptr(epoll), "epoll"), ready: func(uintptr) bool { return ready() }}
	if err == nil {
		s.raw, err = s.file.SyscallConn()
	}
	if err != nil {
		s.Close()
	}
	return s, err
}

func (s *goroutineSleeper) sleep(until units.Instant) error {
	defer s.woken.Store(false)
	if until <= link.Now() {
		return nil
	}
	// A wake before the deadline is set shows in woken; a later one moves the deadline.
	err := s.file.SetReadDeadline(link.TimeOf(until))
	if err == nil && !s.woken.Load() {
		err = s.raw.Read(s.ready)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

func (s *goroutineSleeper) Wake() {
	s.woken.Store(true)
	_ = s.file.SetReadDeadline(link.TimeOf(0)) // fails only once the loop has ended
}

func (s *goroutineSleeper) Close() { s.file.Close() }

// threadSleeper blocks in the kernel, so datagrams wake nobody while the loop
// is working or resting.
type threadSleeper struct {
	watched [2]unix.PollFd // the set, and the bell
	mu      sync.Mutex     // keeps a late wake from ringing a number that has been reused
	bell    int            // an eventfd; -1 once closed
}

func newThreadSleeper(epoll int) (sleeper, error) {
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		unix.Close(epoll)
		return nil, os.NewSyscallError("eventfd", err)
	}
	return &threadSleeper{bell: bell, watched: [...]unix.PollFd{
		{Fd: int32(epoll), Events: unix.POLLIN}, {Fd: int32(bell), Events: unix.POLLIN},
	}}, nil
}

func (s *threadSleeper) sleep(until units.Instant) error {
	left := until.Sub(link.Now())
	if left <= 0 {
		return nil
	}
	ready, err := s.sleepBriefly(left)
	if left = until.Sub(link.Now()); err == nil && !ready && left > 0 {
		_, err = unix.Ppoll(s.watched[:], new(unix.NsecToTimespec(int64(left))), nil)
	}
	if err == nil && s.watched[1].Revents != 0 {
		var rings [8]byte
		_, err = unix.Read(s.bell, rings[:])
	}
	if err == unix.EINTR {
		return nil
	}
	return os.NewSyscallError("ppoll", err)
}

// sleepBriefly is the start of a sleep, which is all of it for a loop that has video.
func (s *threadSleeper) sleepBriefly(most time.Duration) (ready bool, err error) {
	const brief = 4 * time.Millisecond
	s.watched[1].Revents = 0
	defer resting.Add(-1)
	if !mayKeepProcessor() {
		return false, nil
	}
	timeout := unix.NsecToTimespec(int64(min(most, brief)))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&s.watched)), uintptr(len(s.watched)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if errno != 0 {
		return false, errno
	}
	return n > 0, nil
}

func (s *threadSleeper) Wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = unix.Write(s.bell, binary.NativeEndian.AppendUint64(nil, 1)) // fails only once the loop has ended
}

func (s *threadSleeper) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	unix.Close(int(s.watched[0].Fd))
	unix.Close(s.bell)
	s.bell = -1
}
