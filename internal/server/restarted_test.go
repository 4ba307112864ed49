package server_test

import (
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/footage"
)

// The operator's page goes on asking for the number of the viewer that was chosen.
func TestARelayThatRestartsGivesNoViewerAnEarlierOnesNumber(t *testing.T) {
	f := newFirm(t)
	var numbers [2]session.ID
	for run := range numbers {
		r := f.lone()
		f.publish(r, "drone", footage.Pipeline())
		f.watch(r, "drone", client.WatchConfig{})
		eventually(t, "the viewer is listed", func() bool {
			for _, v := range f.overview(r).Worst {
				numbers[run] = v.Session
			}
			return numbers[run] != 0
		})
	}
	if max(numbers[0], numbers[1]) < 1000 || numbers[0] == numbers[1] {
		t.Errorf("the first viewers of two runs are %v", numbers)
	}
}
