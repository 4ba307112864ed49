package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAPanicOnAPublishersLoopStopsOnlyThatPublisher(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", Log: testkit.Logger(t)}))
	defer relay.Close()
	relays := []string{string(relay.Addrs().URL)}
	publisher := testkit.Must(client.Publish(client.PublishConfig{Relays: relays, Camera: "cam", Layers: 1, OnKeyframeRequest: func(int) { panic("a bug") }}))
	defer publisher.Close()
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: relays, Camera: "cam", OnFrame: func(client.Frame) {}}))
	defer viewer.Close()
	testkit.Poll{Every: 33 * time.Millisecond, Patience: time.Minute}.Until(t, "it stops", func() bool {
		publisher.Write(client.Frame{Captured: time.Now(), Data: []byte("\x11\x00\x00")}) // no keyframe, so one is asked for
		return publisher.Err() != nil
	})
	if <-publisher.Done(); !strings.Contains(publisher.Err().Error(), "a bug") {
		t.Errorf("got %v", publisher.Err())
	}
}
