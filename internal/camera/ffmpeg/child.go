// Package ffmpeg runs child processes of that program. None outlives the agent, and one that falls silent is killed.
package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/base/orphan"
	"github.com/steadycast/steadycast/internal/camera/address"
)

// ErrSilent is why a watchdog ends a child.
var ErrSilent error = Verdict("it gave no picture for too long")

// Verdict is a reason to end a child that is better than any which the child itself could give.
type Verdict string

func (v Verdict) Error() string { return string(v) }

// Has says what this machine lacks for encoding with one of ffmpeg's libraries.
func Has(library string) error {
	const install = "install version 5.1 or later with `sudo apt install ffmpeg`, or on macOS `brew install ffmpeg`"
	encoders, err := exec.Command("ffmpeg", "-hide_banner", "-encoders").Output()
	if err != nil {
		return fmt.Errorf("a camera needs ffmpeg (%w); %s", err, install)
	}
	if !bytes.Contains(encoders, []byte(" "+library+" ")) {
		return fmt.Errorf("this ffmpeg was built without %s; try the other --codec, or %s", library, install)
	}
	return nil
}

// Child is an ffmpeg that is killed if it falls silent.
type Child struct {
	*exec.Cmd
	Life      context.Context
	Kill      context.CancelCauseFunc
	Watchdog  *Watchdog
	LastWords tail
	exit      atomic.Pointer[exit] // if crashed has waited for it
	tie       func(life context.Context) (*syscall.SysProcAttr, error)
}

// New returns one that is yet to be started. It is killed when ctx ends, or unless its watchdog is reset within that time.
func New(ctx context.Context, patience time.Duration, args ...string) *Child {
	c := &Child{}
	c.Life, c.Kill = context.WithCancelCause(ctx)
	c.Watchdog = NewWatchdog(patience, func() { c.Kill(ErrSilent) })
	c.Cmd = exec.CommandContext(c.Life, "ffmpeg", append([]string{"-nostdin", "-loglevel", "error"}, args...)...)
	c.Stderr, c.tie = &c.LastWords, orphan.Prevent
	return c
}

// Start starts the child, so that it will not outlive us.
func (c *Child) Start() (err error) {
	if c.SysProcAttr, err = c.tie(c.Life); err != nil {
		return err
	}
	return c.Cmd.Start()
}

// Close ends the child, and returns the best account of why its pipe gave err.
func (c *Child) Close(err error) error {
	c.Watchdog.Stop()
	c.Kill(err)
	c.reap()
	why := context.Cause(c.Life)
	switch words := c.LastWords.String(); {
	case errors.As(why, new(Verdict)):
		return why
	case errors.As(err, new(Verdict)):
		return err
	case words != "":
		return errors.New("ffmpeg: " + words)
	default:
		return InWords(err)
	}
}

// InWords puts the end of a stream in words for a log.
func InWords(err error) error {
	if IsEnd(err) {
		return errors.New("it ended")
	}
	return err
}

// IsEnd reports whether an error only says that a stream has ended.
func IsEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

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
	return address.Redact(strings.ReplaceAll(strings.TrimSpace(string(t)), "\n", "; "))
}

// Pause reports whether the child is still wanted after so long.
func (c *Child) Pause(d time.Duration) bool {
	select {
	case <-c.Life.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Quote does so as ffmpeg's lists and filter graphs want it.
func Quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// LogAll has ffmpeg describe its streams, and mark each line with its level. One complaint is then no more than that.
const LogAll = "-nostats -loglevel repeat+level+info"

var errorLevel = regexp.MustCompile(`\[(error|fatal|panic)\] `)

// Logged takes a line of such a log, and keeps it among the child's last words if it is an error.
func (c *Child) Logged(line string) {
	if level := errorLevel.FindString(line); level != "" {
		c.LastWords.Write([]byte(strings.Replace(line, level, "", 1)))
	}
}
