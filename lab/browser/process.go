package browser

import (
	"fmt"
	"os/exec"
	"syscall"
	"time"
)

// startPatience is how long a program gets to start, on however slow a machine.
const startPatience = time.Minute

// process is a program, and all that it starts.
type process struct {
	group  int
	exited chan struct{}
}

func start(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(command.SysProcAttr)
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("%w; make tools installs it", err)
	}
	p := &process{command.Process.Pid, make(chan struct{})}
	go func() {
		_ = command.Wait() // it is killed in the end, so its status says nothing
		close(p.exited)
	}()
	return p, nil
}

// stop asks first, so that the program can clear up.
func (p *process) stop() {
	_ = syscall.Kill(-p.group, syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(2 * time.Second):
	}
	_ = syscall.Kill(-p.group, syscall.SIGKILL)
	<-p.exited
}
