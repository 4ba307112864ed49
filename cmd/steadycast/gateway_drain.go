package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/camera/gateway/handover"
)

type drainFlags struct {
	// DrainFor is short enough that a service manager's usual patience of 90 s also covers the end of the recording.
	DrainFor        time.Duration `default:"1m" placeholder:"TIME" help:"After SIGTERM, how long it keeps the pilots that it has (default: ${default})."`
	UpgradeDrainFor time.Duration `default:"2h" placeholder:"TIME" help:"The same, once a new process has taken over its ports (default: ${default})."`
	TakeOver        bool          `help:"Take over the ports of a gateway that is running on this machine, which then drains. Only on Linux."`
	Detach          bool          `help:"Go on in the background, and exit once that has the ports or has failed. Only on Linux."`
}

func (f drainFlags) check() error {
	if (f.TakeOver || f.Detach) && !handover.Possible {
		return errors.New("--take-over and --detach need Linux; here, send SIGTERM, and start the gateway again once it has drained")
	}
	return nil
}

// detachedVariable gives the process that --detach has started its parent's ID. Its descriptor 3 is a pipe, on which one byte says that it has the ports.
const detachedVariable = "STEADYCAST_DETACHED"

// detach runs this command again, and waits until that has the ports, or has ended.
func (o overseers) detach(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	serves, says, err := os.Pipe()
	if err != nil {
		return err
	}
	defer serves.Close()
	child := exec.Command(program, os.Args[1:]...)
	child.Env, child.ExtraFiles = append(os.Environ(), detachedVariable+"="+strconv.Itoa(os.Getpid()), "NOTIFY_SOCKET="+o.notifySocket), []*os.File{says}
	child.Stderr, child.SysProcAttr = os.Stderr, ownSession()
	err = child.Start()
	if says.Close(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { child.Process.Signal(os.Interrupt) })()
	if _, err := io.ReadFull(serves, make([]byte, 1)); err == nil {
		return nil
	}
	child.Wait()
	return exitError{max(1, child.ProcessState.ExitCode()), fmt.Errorf("the new process has not taken the ports (%v)", child.ProcessState)}
}

// overseers are those who must know which process has the ports: systemd, and a parent that was run with --detach.
type overseers struct {
	notifySocket string
	parent       *os.File
	parentID     int
}

// findOverseers hides them from ffmpeg.
func findOverseers() overseers {
	o := overseers{notifySocket: os.Getenv("NOTIFY_SOCKET")}
	if id, err := strconv.Atoi(os.Getenv(detachedVariable)); err == nil {
		o.parent, o.parentID = inheritedPipe(), id
	}
	os.Unsetenv("NOTIFY_SOCKET")
	os.Unsetenv(detachedVariable)
	return o
}

// serving is called whenever this process comes to have the ports.
func (o overseers) serving() {
	if o.parent != nil { // only the first time does anything
		o.parent.Write([]byte{1})
		o.parent.Close()
	}
	if o.notifySocket != "" {
		go o.becomeMain()
	}
}

// becomeMain makes this the process that systemd signals, as sd_notify(3) describes.
// It waits to be systemd's own child, since at a stop systemd kills any other main process at once.
func (o overseers) becomeMain() {
	for o.parent != nil && os.Getppid() == o.parentID {
		time.Sleep(time.Millisecond)
	}
	if conn, err := net.Dial("unixgram", o.notifySocket); err == nil {
		fmt.Fprintf(conn, "MAINPID=%d\n", os.Getpid())
		conn.Close()
	}
}

// drainOnSIGTERM returns what waits until a gateway is to end.
// SIGTERM begins a drain, any other signal or a second one ends that, and one more kills.
func drainOnSIGTERM() (wait func(*gateway.Gateway) error) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGTERM, os.Interrupt)
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(signals, syscall.SIGHUP)
	}
	return func(g *gateway.Gateway) error {
		defer signal.Stop(signals)
		serving, stop := context.WithCancel(context.Background())
		defer stop()
		go func() {
			defer stop()
			for first := true; ; first = false {
				select {
				case s := <-signals:
					if !first || s != syscall.SIGTERM {
						return
					}
					g.Drain()
				case <-serving.Done():
					return
				}
			}
		}()
		return g.Wait(serving)
	}
}
