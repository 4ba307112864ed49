package main

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
)

func TestWatchCallsADelayedFrameDelayedWhateverItsAge(t *testing.T) {
	var second tally
	second.add(client.Frame{Basis: client.Capture, Reached: time.Now(), Delayed: true})
	if line := second.line(time.Now(), client.ViewerStats{}); !strings.Contains(line, " DELAYED ") {
		t.Errorf("it printed %q", line)
	}
	second.add(client.Frame{Basis: client.Arrival, Reached: time.Now()})
	if line := second.line(time.Now(), client.ViewerStats{}); !strings.Contains(line, " STREAMING ") {
		t.Errorf("a second later it printed %q", line)
	}
}

func TestWatchRefusesADelayThatIsNone(t *testing.T) {
	for _, delay := range []time.Duration{-time.Second, 400 * time.Millisecond, time.Minute} {
		if err := (&watchCommand{Camera: "drone", Delay: delay}).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--delay") {
			t.Errorf("%v gave %v", delay, err)
		}
	}
}
