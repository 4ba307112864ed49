package camera

import (
	"io"
	"os"
	"slices"
	"time"
)

// ffmpeg tells of a picture's packet by other pipes than the picture's own.
// A picture is judged only once those have been read.

// telling is one such pipe. We write to it too: a zero, which its reader does not see, marks how far it must get.
type telling struct {
	ours    io.Reader
	theirs  *os.File
	reached chan struct{}
	marked  bool // what was last read was
}

// tellingPipe is extraPipe for one of them.
func (d *decoder) tellingPipe() (io.Reader, error) {
	ours, err := d.extraPipe()
	if err != nil {
		return nil, err
	}
	t := &telling{ours: ours, theirs: d.ExtraFiles[len(d.ExtraFiles)-1], reached: make(chan struct{}, 1)}
	d.tellings = append(d.tellings, t)
	return t, nil
}

// Read is called again only when every whole line that it has given has been heeded.
func (t *telling) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil {
		if t.marked {
			select {
			case t.reached <- struct{}{}:
			default:
			}
		}
		n, err = t.ours.Read(p)
		text := slices.DeleteFunc(p[:n], func(b byte) bool { return b == 0 })
		n, t.marked = len(text), len(text) < n
	}
	return n, err
}

// awaitTold returns once all that ffmpeg has to say of the last picture has been heeded.
func (d *decoder) awaitTold(stamp time.Duration) {
	for _, t := range d.tellings {
		t.theirs.Write([]byte{0}) // it fails only once ffmpeg has ended
		select {
		case <-t.reached:
		case <-d.Life.Done():
		}
	}
	// From version 7, ffmpeg writes each pipe from a thread of its own, which may be behind.
	const patience = 250 * time.Millisecond
	d.decoded.Add(1)
	d.awaited.Store(true) // in a stream that was joined midway, this may be where each picture waits for the source
	defer d.awaited.Store(false)
	for end := time.Now().Add(patience); d.copies && d.packetUntold(stamp); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			d.distrust(unaccounted)
			return
		}
	}
}

// packetUntold reports whether the last picture would pass for whole though its packet has not been heard of.
func (d *decoder) packetUntold(stamp time.Duration) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	heard := min(d.packets.Load(), int64(d.holding.Packets())+1)
	if d.damage.Broken() {
		d.decoded.Store(min(d.decoded.Load(), heard))
	}
	return d.decoded.Load() > heard || int64(d.damage.Place(stamp)) > d.packets.Load()
}
