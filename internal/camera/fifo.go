package camera

import (
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"
)

// A named pipe's writer outlasts its own silences. It writes no second header, and is killed if it writes while nobody reads.

// handover is how long a pipe is kept open for the next ffmpeg.
const handover = 10 * time.Second

// holdPipe opens the source, if it is a named pipe, and never reads it.
func (d *decoder) holdPipe() {
	if !strings.HasPrefix(d.source.piped(), "file:") {
		return
	}
	pipe, err := os.OpenFile(d.source.Name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return // ffmpeg will say why
	}
	d.fifo = pipe
	if held, err := pipe.Stat(); err == nil {
		go d.watchName(held)
	}
}

// watchName gives up a silent pipe once another has taken its name, since no watchdog may be running.
func (d *decoder) watchName(held fs.FileInfo) {
	for {
		packets := d.packets.Load()
		select {
		case <-d.life.Done():
			return
		case <-time.After(sourcePatience):
		}
		if named, err := os.Stat(d.source.Name); err == nil && !os.SameFile(named, held) && d.packets.Load() == packets {
			d.kill(errSilent)
		}
	}
}

// letGo closes the pipe. Unless the next ffmpeg may well do better, that is at once, since a writer that is hung up on should know.
func (d *decoder) letGo(err error) {
	switch {
	case d.fifo == nil:
	case err == errSilent, err == errOtherCodec, d.source.hasty:
		time.AfterFunc(handover, func() { d.fifo.Close() })
	default:
		d.fifo.Close()
	}
}
