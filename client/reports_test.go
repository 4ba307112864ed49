package client_test

import (
	"strings"
	"testing"

	"github.com/steadycast/steadycast/client"
)

func TestAViewerThatWouldReportNeverOrWithoutEndIsRefused(t *testing.T) {
	for _, rate := range []int{-1, 1001, 2_000_000_000} {
		v, err := client.Watch(client.WatchConfig{Relays: []string{"http://127.0.0.1:1"}, Camera: "cam", OnFrame: func(client.Frame) {}, ReportsPerSecond: rate})
		if err == nil {
			v.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "ReportsPerSecond") {
			t.Errorf("%d: got %v", rate, err)
		}
	}
}
