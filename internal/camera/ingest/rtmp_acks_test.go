package ingest

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// closingSender models a socket that is closed once its kernel holds the rest of a flight. An acknowledgement then resets it.
type closingSender struct {
	unsent *bytes.Reader
	reset  bool
}

func (c *closingSender) Read(b []byte) (int, error) {
	if c.reset {
		return 0, syscall.ECONNRESET
	}
	return c.unsent.Read(b)
}

func (c *closingSender) hear(m message.Message) error {
	const kernelHolds = 1 << 20
	if _, is := m.(*message.Acknowledge); is && c.unsent.Len() < kernelHolds {
		c.reset = true
	}
	return nil
}

func TestAnRTMPSenderThatAsksForAcknowledgementsKeepsItsQueueAsItCloses(t *testing.T) {
	var flight bytes.Buffer
	w := message.NewWriter(&flight, bytecounter.NewWriter(&flight), false)
	testkit.Must(0, w.Write(&message.SetWindowAckSize{Value: firstWindow}))
	flight.Write(rtmpPictures(20))
	synctest.Test(t, func(t *testing.T) {
		s, sender := bench(t), &closingSender{unsent: bytes.NewReader(flight.Bytes())}
		r := newRTMPReader(sender, sender.hear)
		r.acks.setWindow(wideWindow) // as for a caller, until it asks
		err := r.readVideo(s.assembler())
		if got := len(waiting(s)); got != 20 {
			t.Errorf("it ended after %d of 20 pictures: %v", got, err)
		}
	})
}

func TestAnRTMPSenderThatKeepsToAWindowIsAcknowledgedOnlyWhileItHasNoQueue(t *testing.T) {
	const pictures, size = 300, 20_000
	for rule, tc := range map[string]struct {
		window  uint32
		crosses time.Duration // a picture, on its link
		stalls  time.Duration // at most, in all
	}{
		"on a wide link":           {firstWindow, interval / 4, 0},
		"on a thin one":            {firstWindow, interval * 3 / 2, 2 * awaitsAck},
		"and with a narrow window": {10 * size, interval * 3 / 2, 2 * awaitsAck},
	} {
		t.Run(rule, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				theirs, ours := net.Pipe()
				var acknowledged atomic.Uint64
				var queued atomic.Bool
				var stalled time.Duration
				watch := &windowWatch{Conn: ours}
				r := newRTMPReader(watch, func(m message.Message) error {
					if acknowledged.Store(uint64(m.(*message.Acknowledge).Value)); queued.Load() {
						t.Errorf("byte %d is acknowledged while more are queued", acknowledged.Load())
					}
					return nil
				})
				watch.acks = r.acks
				r.acks.setWindow(tc.window)
				go func() {
					defer theirs.Close()
					sent, began := bytecounter.NewWriter(theirs), time.Now()
					w := rawmessage.NewWriter(sent, sent, false)
					full := func() bool { return sent.Count()+2*size-acknowledged.Load() > uint64(tc.window) }
					for n := range pictures {
						stamp := time.Duration(n) * interval
						time.Sleep(time.Until(began.Add(stamp)))
						for ; full(); stalled += time.Millisecond {
							queued.Store(false)
							time.Sleep(time.Millisecond)
						}
						time.Sleep(tc.crosses)
						last := sent.Count()+4*size-acknowledged.Load() > uint64(tc.window)
						queued.Store(!last && time.Since(began)-stamp > time.Second/2)
						w.Write(&rawmessage.Message{ChunkStreamID: 6, Type: flvVideoTag, Timestamp: stamp, Body: append([]byte("\x12flv1"), make([]byte, size)...)})
						synctest.Wait()
					}
				}()
				got := 0
				err := r.readVideo(assembler{emit: func(Unit) { got++ }})
				if err != io.EOF || got != pictures || stalled > tc.stalls+time.Duration(pictures)*time.Millisecond/10 {
					t.Errorf("it ended after %d pictures, and its sender stalled for %v: %v", got, stalled, err)
				}
			})
		})
	}
}

// A socket that is closed with bytes unread is reset, and what it has yet to send is lost. ffmpeg reads only after every ten packets.
func TestAnRTMPServerThatIsOnTimeKeepsItsLastPictureAsItCloses(t *testing.T) {
	if testkit.KnownBug(t, `it ended after 19 of 20 pictures`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const pictures, readsEvery = 20, 10
		theirs, ours := net.Pipe()
		var unread atomic.Bool
		r := newRTMPReader(ours, func(m message.Message) error {
			if _, is := m.(*message.Acknowledge); is {
				unread.Store(true)
			}
			return nil
		})
		r.acks.setWindow(firstWindow)
		go func() {
			defer theirs.Close()
			for n := range pictures {
				if time.Sleep(interval); n%readsEvery == 0 {
					unread.Store(false)
				}
				picture := rtmpPictures(n + 1)[len(rtmpPictures(n)):]
				if n == pictures-1 && unread.Load() {
					picture = picture[:len(picture)-1]
				}
				theirs.Write(picture)
			}
		}()
		got := 0
		if err := r.readVideo(assembler{emit: func(Unit) { got++ }}); got != pictures {
			t.Errorf("it ended after %d of %d pictures: %v", got, pictures, err)
		}
	})
}
