package client_test

import (
	"encoding/binary"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAPublisherIsToldOfTheLimitThatItPasses(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", Log: testkit.Logger(t)}))
	defer relay.Close()
	config := client.PublishConfig{Relays: []string{string(relay.Addrs().URL)}, Camera: "drone", Layers: 1}
	publisher := testkit.Must(client.Publish(config))
	defer publisher.Close()
	write := func(size int) error {
		return publisher.Write(client.Frame{Keyframe: true, Captured: time.Now(), Data: make([]byte, size)})
	}
	if err := write(client.MaxFrameSize); err != nil {
		t.Errorf("the largest frame gave %v", err)
	}
	if err := write(client.MaxFrameSize + 1); err == nil || !strings.Contains(err.Error(), "over 4800000") {
		t.Errorf("too large a frame gave %v", err)
	}
	config.Bitrates = []int{8000}
	if _, err := client.Publish(config); err == nil || !strings.Contains(err.Error(), "from 10_000") {
		t.Errorf("too low a bitrate gave %v", err)
	}
}

func TestNoFrameIsDeliveredThatIsBuiltOnOneThatWasTooLarge(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", Log: testkit.Logger(t)}))
	defer relay.Close()
	relays := []string{string(relay.Addrs().URL)}
	var asked atomic.Bool
	var newest atomic.Uint32
	publisher := testkit.Must(client.Publish(client.PublishConfig{Relays: relays, Camera: "cam", Layers: 1, OnKeyframeRequest: func(int) { asked.Store(true) }}))
	defer publisher.Close()
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: relays, Camera: "cam", OnFrame: func(f client.Frame) {
		if n := binary.BigEndian.Uint32(f.Data[16:]); newest.Swap(n) != n-1 && !f.Keyframe {
			t.Errorf("frame %d came without the one before it", n)
		}
	}}))
	defer viewer.Close()
	var n, refused uint32
	testkit.Poll{Every: 33 * time.Millisecond, Patience: time.Minute}.Until(t, "the picture is back", func() bool {
		f := client.Frame{Keyframe: asked.Swap(false) || n == 0, Captured: time.Now(), Data: make([]byte, 100)}
		if n++; refused == 0 && newest.Load() > 0 && !f.Keyframe {
			f.Data = make([]byte, client.MaxFrameSize+1)
		}
		copy(f.Data, "\x10\x00\x00\x9d\x01\x2a\x10\x00\x10\x00") // VP8's header
		if binary.BigEndian.PutUint32(f.Data[16:], n); !f.Keyframe {
			f.Data[0] |= 1
		}
		if publisher.Write(f) != nil {
			refused = n
		}
		return refused != 0 && newest.Load() > refused
	})
}

func TestAViewerWithNoPictureIsNotToldThatItHasTheBest(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", Log: testkit.Logger(t)}))
	defer relay.Close()
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: []string{string(relay.Addrs().URL)}, Camera: "absent", OnFrame: func(client.Frame) {}}))
	defer viewer.Close()
	testkit.Poll{Every: time.Millisecond, Patience: time.Minute}.Until(t, "the camera is blamed", func() bool {
		why := viewer.Stats().Why
		if strings.Contains(why, "best picture") {
			t.Fatalf("with no camera, the reason is %q", why)
		}
		return strings.Contains(why, "nothing is coming")
	})
}
