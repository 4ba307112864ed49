package camera

import (
	"context"
	"syscall"
)

// endsWithUs has the kernel end a child if we are killed. One that waits
// for a source writes to no pipe, so it would never notice, and would keep the port.
// It goes by the thread that started the child, which Go ends only if a goroutine dies locked to it.
func endsWithUs(context.Context) (*syscall.SysProcAttr, error) {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, nil
}
