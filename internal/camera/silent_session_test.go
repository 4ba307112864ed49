package camera

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestASilentSessionIsGivenUpIfItsCameraTurnsOtherCallsAway(t *testing.T) {
	t.Parallel()
	pictures := pictureByPicture(t, 40)
	for how, turnAway := range map[string]func(net.Listener){
		"it stops listening": func(camera net.Listener) { camera.Close() },
		"it drops them": func(camera net.Listener) {
			for call, err := camera.Accept(); err == nil; call, err = camera.Accept() {
				call.Close()
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			camera, kept := testkit.Must(net.Listen("tcp", freeAddress())), new(tally)
			defer camera.Close()
			r := prepare(t, source.Source{Name: "tcp://" + camera.Addr().String()}, client.H264)
			r.Ladder, r.Recorder = ladder[:1], kept
			r.start(func(client.Frame) {})
			session := testkit.Must(camera.Accept())
			defer session.Close()
			sent := playWithFault(t, r, session, pictures, func() {})
			go turnAway(camera)
			session.SetReadDeadline(time.Now().Add(40 * time.Second))
			if _, err := io.ReadAll(session); err != nil {
				t.Fatalf("it is still held: %v", err)
			}
			session.Write(pictures[sent])
			eventually(t, "what it sends after all is recorded", func() bool { units, _ := kept.got(); return len(units) == sent+1 })
		})
	}
}
