package client

import (
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestAStoppedPictureIsNotBlamedOnWhatOnlyKeptItLow(t *testing.T) {
	for _, tc := range []struct {
		rule  string
		stats viewer.Stats
		want  string
	}{
		{"a moving picture has the relay's reason", viewer.Stats{Answering: true, Why: control.Link}, "no room"},
		{"so it has while an answer is overdue", viewer.Stats{Why: control.Link}, "no room"},
		{"a silent relay's last word is not repeated", viewer.Stats{Frozen: true, Why: control.Link}, "no answer"},
		{"nor is its word of the camera", viewer.Stats{Frozen: true, Why: control.NoCamera}, "no answer"},
		{"shed layers stop no picture", viewer.Stats{Frozen: true, Answering: true, Why: control.CameraLink}, "not known"},
		{"a missing camera does", viewer.Stats{Frozen: true, Answering: true, Why: control.NoCamera}, "nothing is coming from the camera"},
	} {
		tc.stats.Relay = "https://relay"
		if got := reason(tc.stats); !strings.Contains(got, tc.want) {
			t.Errorf("%s: got %q", tc.rule, got)
		}
	}
}
