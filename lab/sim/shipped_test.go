package sim_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/search"
)

// These scenarios have the lab's ideal cameras. Here they have the agent's, and then the gateway's, and no miss is allowed.
func TestThePromisesHoldThroughFaultsWithTheCamerasThatWeShip(t *testing.T) {
	wholeScenarios(t)
	firstCamera := regexp.MustCompile(`(?m)^cameras:\n  - \{`)
	for _, name := range []string{"every-fault.yaml", "field-relay-killed.yaml", "field-two-relays-lost.yaml"} {
		text := testkit.Must(os.ReadFile(filepath.Join(root, name)))
		for _, keys := range search.OwnCameras {
			s := testkit.Must(scenario.Parse(name, firstCamera.ReplaceAll(text, []byte("${0}"+keys+", ")), scenario.Options{}))
			t.Run(name+"/"+string(s.Cameras[0].Encoder), func(t *testing.T) {
				t.Parallel()
				if last := s.Cameras[len(s.Cameras)-1]; last.Encoder == "" {
					t.Fatalf("%s is still ideal", last.Name)
				}
				mustHold(t, name, s, 1, nil)
			})
		}
	}
}
