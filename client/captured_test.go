package client

import (
	"testing"
	"time"
	"unsafe"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/transport"
)

//go:linkname processOrigin github.com/steadycast/steadycast/internal/transport/link.origin
var processOrigin time.Time

// After a sleep, or once NTP has set the clock of a machine that booted without one.
func TestAFramesCaptureTimeFollowsTheWallClock(t *testing.T) {
	// A test cannot step the wall clock, but can make it have read less at the start. The seconds
	// of a Time that has both readings are in its first word, above 30 bits of nanoseconds.
	const step = 8 * time.Hour
	before := processOrigin
	defer func() { processOrigin = before }()
	*(*uint64)(unsafe.Pointer(&processOrigin)) -= uint64(step/time.Second) << 30
	if processOrigin.Sub(before) != 0 || before.Round(0).Sub(processOrigin.Round(0)) != step {
		t.Fatal("a Time is no longer laid out as this test takes it to be")
	}

	var got Frame
	captured := transport.Now()
	w := lastWord{show: func(f Frame) { got = f }, now: func() units.Instant { return captured }, both: bothClocks}
	w.deliver(0, media.Frame{Origin: media.Origin{Basis: media.FromCapture}, Captured: captured}, viewer.Source{})
	if wall := time.Now().Round(0); wall.Sub(got.Captured).Abs() > time.Hour {
		t.Errorf("a frame that was captured at %s says %s", wall.Format(time.DateTime), got.Captured.Format(time.DateTime))
	}
	if off := transport.InstantOf(got.Captured).Sub(captured); off != 0 {
		t.Errorf("its monotonic reading is out by %v", off)
	}
}
