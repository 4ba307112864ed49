package camera

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestACameraThatWasHungUpOnAfterOnePictureIsGivenLonger(t *testing.T) {
	t.Parallel()
	camera := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer camera.Close()
	picture := picturesOf(t, 1, "libx264 -preset ultrafast -tune zerolatency -qp 5")[0]
	prepare(t, source.Source{Name: "tcp://" + camera.Addr().String()}, client.VP8).start(func(client.Frame) {})
	for call, wait := range []time.Duration{patience, source.SourcePatience + time.Second} {
		link := testkit.Must(camera.Accept())
		defer link.Close()
		testkit.Must(link.Write(picture))
		link.SetReadDeadline(time.Now().Add(wait))
		if _, err := io.Copy(io.Discard, link); os.IsTimeout(err) != (call == 1) {
			t.Fatalf("call %d ends with %v", call+1, err)
		}
	}
}
