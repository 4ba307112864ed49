package source

import (
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

func TestACallerThatWasLetInIsKeptThoughItsOldConnectionsQueueArrives(t *testing.T) {
	t.Parallel()
	callAgain(t, false)
}

func TestACallerThatSendsNothingGivesWayToAConnectionThatIsLiveAgain(t *testing.T) {
	t.Parallel()
	callAgain(t, true)
}

// callAgain has a second caller let in while the first is silent. That then brings its queue, and may go on.
func callAgain(t *testing.T, goesOn bool) {
	address := freeAddress()
	call := func() net.Conn {
		drone := &gortmplib.Client{URL: &url.URL{Scheme: "rtmp", Host: address, Path: "/live", Fragment: "key"}, Publish: true}
		eventually(t, "it is let in", func() bool { return drone.Initialize(t.Context()) == nil })
		t.Cleanup(drone.Close)
		testkit.Must(0, drone.Write(&message.SetChunkSize{Value: 128}))
		return drone.NetConn()
	}
	film := func(to net.Conn, ms int64) { // a keyframe of Sorenson's, in one chunk
		to.Write([]byte{6, byte(ms >> 16), byte(ms >> 8), byte(ms), 0, 0, 5, 9, 1, 0, 0, 0, 0x12, 'f', 'l', 'v', '1'})
	}
	recorder := new(unitTally)
	l, next := NewLine(t.Context(), Source{Name: "rtmp://" + address + "/live/key", Listen: true}, Options{Recorder: recorder}), make(chan *connection)
	connect := func() {
		_, _ = l.Next(t.Context())
		next <- l.present
	}
	go connect()
	first, began := call(), time.Now()
	film(first, 0)
	old := <-next
	old.replay.mu.Lock()
	old.replay.units[0].Arrived = time.Now().Add(-SourcePatience)
	old.replay.mu.Unlock()
	l.Review(ffmpeg.ErrSilent, true)

	go connect()
	second := call()
	film(first, 40)
	eventually(t, "the queue has arrived", func() bool { return old.replay.Newest().Nth == 2 })
	for goesOn {
		select {
		case c := <-next:
			if waited := time.Since(began); c != old || waited >= ConnectPatience {
				t.Errorf("after %v, it goes on with the old connection: %v", waited, c == old)
			}
			return
		case <-time.After(frameTime):
			film(first, 40+time.Since(began).Milliseconds())
		}
	}
	select {
	case <-next:
		t.Fatal("the new call was given up")
	case <-time.After(5 * frameTime):
	}
	film(second, 0)
	if c := <-next; c == old {
		t.Error("it goes on with the old connection")
	}
	l.changeover.mu.Lock()
	defer l.changeover.mu.Unlock()
	if len(recorder.units) != 3 {
		t.Errorf("of three pictures, these are recorded: %v", recorder.units)
	}
}
