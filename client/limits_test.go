package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAPublisherIsToldOfTheLimitThatItPasses(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0"}))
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

func TestAViewerWithNoPictureIsNotToldThatItHasTheBest(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0"}))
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
