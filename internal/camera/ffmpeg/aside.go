package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"time"
)

const asidePatience = 25 * time.Second

// RunAside runs ffmpeg to its end, on what the live picture leaves of the cores. It returns its last words.
func RunAside(ctx context.Context, stdin func(io.Writer), stdout io.Writer, args ...string) (string, error) {
	child := New(ctx, asidePatience, args...)
	child.Stdout = stdout
	if err := child.runAside(stdin); err != nil {
		return "", err
	}
	return child.LastWords.String(), nil
}

// ReadAside is RunAside for what ffmpeg logs with LogAll. It passes on each line of that at the end.
func ReadAside(ctx context.Context, stdin func(io.Writer), each func(line string), args ...string) error {
	var log bytes.Buffer
	child := New(ctx, asidePatience, args...)
	child.Stderr = &log
	err := child.runAside(stdin)
	for line := range strings.Lines(log.String()) {
		child.Logged(line)
		each(line)
	}
	if err != nil {
		return child.Close(err) // which now has its last words
	}
	return nil
}

func (c *Child) runAside(stdin func(io.Writer)) error {
	in, err := c.StdinPipe()
	if err := errors.Join(err, c.Start()); err != nil {
		return c.Close(err)
	}
	if giveWay(c.Process.Pid); stdin != nil {
		stdin(in)
	}
	in.Close()
	if err := c.Wait(); err != nil {
		return c.Close(err)
	}
	c.Close(nil)
	return nil
}
