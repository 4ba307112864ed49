package link

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a timerfd. Go's own timers wait in epoll, which counts in whole
// milliseconds: as much as the jitter of a good link.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	rung [8]byte
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the alarm's time. It can fail only after close.
func (a *alarm) set(in time.Duration) {
	_ = a.raw.Control(func(fd uintptr) {
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(in))}, nil)
	})
}

// wait blocks until the alarm rings, and reports false once it is closed.
func (a *alarm) wait() bool {
	_, err := a.file.Read(a.rung[:])
	return err == nil
}

func (a *alarm) close() { a.file.Close() }
