package camera

import (
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/framing"
)

// A named pipe's writer outlasts its own silences. It writes no second header, and is killed if it writes while nobody reads.

// handover is how long a pipe is kept open for the next ffmpeg.
const handover = 10 * time.Second

// holdPipe opens the source, if it is a named pipe, and never reads it.
func (d *decoder) holdPipe() {
	if !strings.HasPrefix(d.source.piped(), "file:") || d.source.feed != nil {
		return
	}
	d.fifo, _ = os.OpenFile(d.source.Name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // if that fails, ffmpeg will say why
}

// spared reports whether the source is to have no watchdog, since the next ffmpeg would have missed its header for good.
func (d *decoder) spared() bool {
	return (d.source.standardInput() && d.source.feed == nil || d.fifo != nil && mayPeek) && (d.headed.Load() || d.setsOnce.Load())
}

var errUnreadable error = ffmpeg.Verdict("what is written to the pipe makes no picture")

// watchPipe stands in for the watchdog of a named pipe that is spared.
func (d *decoder) watchPipe() {
	const tick, silence, useless = 100 * time.Millisecond, 400 * time.Millisecond, 4 * time.Second
	for idle, turns, tries := time.Duration(0), d.turns.Load(), d.tries(); d.Pause(tick); {
		if now := d.turns.Load(); now != turns || now%2 == 0 || !d.spared() {
			idle, turns = 0, now
			continue
		}
		if idle < silence { // by when the last picture's packet has been heard of
			tries = d.tries()
		} else if d.accompanied.Load() && d.tries() == tries { // all that it reads is another stream's
			idle = silence
		}
		switch idle += tick; { // a silence counts as one tick
		case idle >= useless:
			d.fifo.Close() // first, so that its writer is hung up on with nothing left in the pipe, and starts again with a header
			d.Kill(errUnreadable)
		case idle >= silence && asleep(d.Process.Pid):
			d.outwaitSilence()
		}
	}
}

// tries counts the packets of video that ffmpeg has read, and its warnings.
func (d *decoder) tries() int64 { return d.packets.Load() + d.warnings.Load() }

// ErrHung says that standard input's decoder has stopped. No other could read on without the stream's header.
var ErrHung error = ffmpeg.Verdict("the decoder has hung, and another would need the stream's header; start the agent and its source again")

// watchInput stands in for the watchdog of standard input. A decoder has hung if it neither gives a picture nor reads what waits.
func (d *decoder) watchInput(unread func() int, patience time.Duration) {
	for idle, turns, waiting := 0, int64(0), 0; d.Pause(patience / ffmpeg.WatchdogSteps); {
		now, waits := d.turns.Load(), unread()
		if idle++; now != turns || now%2 == 0 || waits == 0 || waits < waiting || !d.spared() {
			idle = 0
		}
		if turns, waiting = now, waits; idle == ffmpeg.WatchdogSteps {
			d.Kill(ErrHung)
		}
	}
}

// outwaitSilence holds ffmpeg still until something is written. It would swallow the
// header of an encoder that has been started again, which is for the next ffmpeg.
func (d *decoder) outwaitSilence() {
	d.heldStill.Store(true)
	defer d.heldStill.Store(false)
	d.Process.Signal(holdStill)
	defer d.Process.Signal(goOn)
	held, _ := d.fifo.Stat()
	for d.Pause(20 * time.Millisecond) {
		start, silent := peekAt(d.fifo, 16)
		if named, err := os.Stat(d.source.Name); framing.BeginsContainer(start) || silent && err == nil && !os.SameFile(named, held) {
			d.Kill(ffmpeg.ErrSilent)
			d.Process.Kill() // before it runs again
		}
		if !silent {
			return
		}
	}
}

// letGo closes the pipe. Unless the next ffmpeg may well do better, that is at once, since a writer that is hung up on should know.
func (d *decoder) letGo(err error) {
	switch {
	case d.fifo == nil:
	case err == ffmpeg.ErrSilent, err == errOtherCodec, d.source.hasty, err == errCrashed && !d.headed.Load():
		time.AfterFunc(handover, func() { d.fifo.Close() })
	default:
		d.fifo.Close()
	}
}
