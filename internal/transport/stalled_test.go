package transport

import (
	"context"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestToBeginADialIsNoStep(t *testing.T) {
	silent := func(ctx context.Context, _ session.Address, _ session.Request, _ string) (Answer, *session.Refusal) {
		<-ctx.Done()
		return Answer{}, &session.Refusal{Reason: session.Unreachable}
	}
	viewer := start(t, Config{Signal: silent})
	viewer.do(func(now units.Instant) {
		viewer.now = now.Add(-time.Millisecond) // the loop has been at work since it read the clock
		if stalled := viewer.Stalled(viewer.Dial("relay", session.Request{})); stalled != 0 {
			t.Errorf("a dial made a step %v after it began", -stalled)
		}
	})
}
