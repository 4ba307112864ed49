package orphan

import (
	"context"
	"syscall"
)

// Prevent has the kernel end a child if we are killed.
// It goes by the thread that started the child, which Go ends only if a goroutine dies locked to it.
func Prevent(context.Context) (*syscall.SysProcAttr, error) {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, nil
}
