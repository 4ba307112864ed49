package camera

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/orphan"
)

// CheckFFmpeg says what this machine lacks for encoding with the codec.
func CheckFFmpeg(codec client.Codec) error {
	const install = "install version 5.1 or later with `sudo apt install ffmpeg`, or on macOS `brew install ffmpeg`"
	encoders, err := exec.Command("ffmpeg", "-hide_banner", "-encoders").Output()
	if err != nil {
		return fmt.Errorf("a camera needs ffmpeg (%w); %s", err, install)
	}
	if name := codecs[codec].library; !bytes.Contains(encoders, []byte(" "+name+" ")) {
		return fmt.Errorf("this ffmpeg was built without %s; try the other --codec, or %s", name, install)
	}
	return nil
}

// child is an ffmpeg that is killed if it falls silent.
type child struct {
	*exec.Cmd
	life      context.Context
	kill      context.CancelCauseFunc
	watchdog  *watchdog
	lastWords tail
	exit      atomic.Pointer[exit] // if crashed has waited for it
	tie       func(life context.Context) (*syscall.SysProcAttr, error)
}

func newChild(ctx context.Context, patience time.Duration, args ...string) *child {
	c := &child{}
	c.life, c.kill = context.WithCancelCause(ctx)
	c.watchdog = newWatchdog(patience, func() { c.kill(errSilent) })
	c.Cmd = exec.CommandContext(c.life, "ffmpeg", append([]string{"-nostdin", "-loglevel", "error"}, args...)...)
	c.Stderr, c.tie = &c.lastWords, orphan.Prevent
	return c
}

// Start starts the child, so that it will not outlive us.
func (c *child) Start() (err error) {
	if c.SysProcAttr, err = c.tie(c.life); err != nil {
		return err
	}
	return c.Cmd.Start()
}

// close ends the child, and returns the best account of why its pipe gave err.
func (c *child) close(err error) error {
	c.watchdog.Stop()
	c.kill(err)
	c.reap()
	switch words := c.lastWords.String(); {
	case context.Cause(c.life) == errSilent, context.Cause(c.life) == errOtherCodec, context.Cause(c.life) == errUnreadable, context.Cause(c.life) == ErrHung:
		return context.Cause(c.life)
	case errors.Is(err, errLate), errors.Is(err, errGrowing), errors.Is(err, errRecount), errors.Is(err, errUnmended), errors.Is(err, ErrNewHeader):
		return err
	case words != "":
		return errors.New("ffmpeg: " + words)
	default:
		return inWords(err)
	}
}

func inWords(err error) error {
	if isEnd(err) {
		return errors.New("it ended")
	}
	return err
}

func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

// tail keeps the last lines of what is written to it.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	const kept = 1000
	if *t = append(*t, p...); len(*t) > kept {
		_, *t, _ = bytes.Cut((*t)[len(*t)-kept:], []byte("\n")) // half a URL would escape redact
	}
	return len(p), nil
}

func (t tail) String() string {
	return redact(strings.ReplaceAll(strings.TrimSpace(string(t)), "\n", "; "))
}
