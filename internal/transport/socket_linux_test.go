package transport

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTrainsGetThroughWithoutSegmentationOffload(t *testing.T) {
	for name, cripple := range map[string]func(*socket){
		"a kernel that lacks it": func(s *socket) { s.offload.Store(false) },
		// Without checksums, Linux refuses each train as it does on a narrow route.
		"a kernel that refuses it": func(s *socket) { must(0, unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)) },
	} {
		s := connect(t, startRelay(t), Config{})
		cripple(s.relay.port.(*socket))
		train := [][]byte{video(1, 500), video(2, 500), video(3, 400)}
		s.relay.send(s.atRelay.id, train...)
		for _, want := range train {
			if got := await(t, s.viewer.received).data; !slices.Equal(got, want) {
				t.Errorf("%s: got %.12x, want %.12x", name, got, want)
			}
		}
	}
}
