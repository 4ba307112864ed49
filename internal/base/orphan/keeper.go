//go:build unix

package orphan

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
)

// UnderKeeper returns what makes a child end with us where the kernel cannot see to it. The keeper is a
// shell that reads a pipe of ours, which closes however we end. It then kills its process group, and the
// child is started in that: so there is no moment at which it is unkept, and no number that could be reused.
func UnderKeeper(life context.Context) (*syscall.SysProcAttr, error) {
	keeper := exec.CommandContext(life, "/bin/sh", "-c", "read line; kill -s KILL 0")
	keeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	_, err := keeper.StdinPipe() // which stays open until Wait returns
	if err = errors.Join(err, keeper.Start()); err != nil {
		return nil, fmt.Errorf("starting the shell that watches over a child process: %w", err)
	}
	go keeper.Wait()
	return &syscall.SysProcAttr{Setpgid: true, Pgid: keeper.Process.Pid}, nil
}
