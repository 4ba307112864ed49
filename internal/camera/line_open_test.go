package camera

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestASilentSessionIsGivenUpIfItsCameraTurnsOtherCallsAway(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, `it is still held after 3 calls`) {
		return
	}
	camera := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer camera.Close()
	r := prepare(t, Source{Name: "tcp://" + camera.Addr().String()}, client.H264)
	r.Ladder, r.Recorder = ladder[:1], new(tally)
	pictures := pictureByPicture(t, 40)
	r.start(func(client.Frame) {})
	session := testkit.Must(camera.Accept())
	defer session.Close()
	playWithFault(t, r, session, pictures, func() {})
	const calls = 3
	for range calls {
		testkit.Must(camera.Accept()).Close()
	}
	session.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := io.ReadAll(session); os.IsTimeout(err) {
		t.Errorf("it is still held after %d calls", calls)
	}
}
