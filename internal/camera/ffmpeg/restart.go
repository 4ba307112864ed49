package ffmpeg

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// KeepRunning runs a child again whenever it ends: at once if it had worked for
// a while, and ever more slowly and quietly if it keeps failing, as it will all
// night while a camera is switched off. It logs no error that was said as it happened.
func KeepRunning(ctx context.Context, log *slog.Logger, run func() error, said ...error) {
	const shortest, longest, remindEvery = 100 * time.Millisecond, 2 * time.Second, time.Minute
	var logged time.Time
	for wait := shortest; ; wait = min(2*wait, longest) {
		began := time.Now()
		err := contain.Call(run)
		if time.Since(began) > longest {
			wait, logged = shortest, time.Time{}
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		if time.Since(logged) >= remindEvery && !slices.Contains(said, err) {
			logged = time.Now()
			log.Warn("starting again until it works", "after", err)
		}
	}
}
