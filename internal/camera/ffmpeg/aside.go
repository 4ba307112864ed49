package ffmpeg

import (
	"context"
	"errors"
	"io"
	"time"
)

const asidePatience = 25 * time.Second

// RunAside runs ffmpeg to its end, on what the live picture leaves of the cores. It returns its last words.
func RunAside(ctx context.Context, stdin func(io.Writer), stdout io.Writer, args ...string) (string, error) {
	child := New(ctx, asidePatience, args...)
	child.Stdout = stdout
	in, err := child.StdinPipe()
	if err := errors.Join(err, child.Start()); err != nil {
		return "", child.Close(err)
	}
	if giveWay(child.Process.Pid); stdin != nil {
		stdin(in)
	}
	in.Close()
	if err := child.Wait(); err != nil {
		return "", child.Close(err)
	}
	child.Close(nil)
	return child.LastWords.String(), nil
}
