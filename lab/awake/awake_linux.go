package awake

import (
	"context"
	"errors"
	"fmt"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/orphan"
)

// Allowed returns the numbers of the cores that this process may use.
func Allowed() (cores []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // which leaves it empty if it fails
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// Keep has each core spin when it has nothing else to do, until ctx or this process ends.
// The spinners are processes, since a thread at their priority would hold up Go's collector.
func Keep(ctx context.Context, cores ...int) error {
	for _, core := range cores {
		if err := spin(ctx, core); err != nil {
			return fmt.Errorf("keeping core %d awake: %w", core, err)
		}
	}
	return nil
}

func spin(ctx context.Context, core int) (err error) {
	spinner := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
	if spinner.SysProcAttr, err = orphan.Prevent(ctx); err != nil {
		return err
	}
	if err := spinner.Start(); err != nil {
		return err
	}
	go spinner.Wait()
	var only unix.CPUSet
	only.Set(core)
	pid := spinner.Process.Pid
	if err := errors.Join(unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0), unix.SchedSetaffinity(pid, &only)); err != nil {
		return errors.Join(err, spinner.Process.Kill())
	}
	return nil
}
