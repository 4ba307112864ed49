package client_test

import (
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server"
)

func TestAnAdaptivePublisherBeginsAtItsBitratesAndNeedsThemInOrder(t *testing.T) {
	relay := testkit.Must(server.Start(server.Config{Open: true, UDP: ":0", Log: testkit.Logger(t)}))
	defer relay.Close()
	config := client.PublishConfig{Relays: []string{string(relay.Addrs().URL)}, Camera: "drone", Layers: 2, Adaptive: true}
	for want, bitrates := range map[string][]int{"needs the Bitrates": nil, "higher than the one before": {900_000, 300_000}} {
		config.Bitrates = bitrates
		if _, err := client.Publish(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Bitrates of %v gave %v", bitrates, err)
		}
	}
	config.Bitrates = []int{300_000, 900_000}
	publisher := testkit.Must(client.Publish(config))
	defer publisher.Close()
	for layer, want := range map[int]int{-1: 0, 0: 300_000, 1: 900_000, 2: 0, 3: 0} {
		if got := publisher.Bitrate(layer); got != want {
			t.Errorf("layer %d has a Bitrate of %d, not %d", layer, got, want)
		}
	}
}
