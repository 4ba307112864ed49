package archive

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The samples were recorded, listed and cut by the program of commit 244ad1e0, and must never be made anew.
// The gateway's has a piece with no keyframe, two connections, and the twin that uploading a backup has added since.
func TestEachKindOfTheFirstVersionsRecordingsGivesTheSameListAndClips(t *testing.T) {
	wantSameListsAndClips(t, "testdata/v1-codecs")
}

// unarrived was recorded, listed and cut by the program of commit 5e48cfb0, which stored no arrivals. It must never be made anew.
// One camera has no timestamps, a stall and a pause. The other has posted telemetry, a revision of that, an outage and a restart.
const unarrived = Dir("testdata/v1-no-arrivals")

func TestRecordingsWithNoArrivalsGiveTheSameListAndClips(t *testing.T) {
	wantSameListsAndClips(t, unarrived)
}

func wantSameListsAndClips(t *testing.T, store Dir) {
	var cameras []struct {
		List  Listing
		Clips []struct {
			From   Time
			SHA256 string
		}
	}
	if err := json.Unmarshal(testkit.Must(os.ReadFile(string(store)+".json")), &cameras); err != nil || len(cameras) != len(testkit.Must(store.Cameras(t.Context()))) {
		t.Fatalf("%d cameras are described: %v", len(cameras), err)
	}
	for _, want := range cameras {
		l := want.List
		for i := range l.Spans {
			l.Spans[i].Estimated = true // which their lists did not say
		}
		if got := testkit.Must(List(t.Context(), store, l.Camera, l.From.Time, l.To.Time, l.To.Time)); !reflect.DeepEqual(got, l) {
			t.Errorf("it lists %+v\nwant     %+v", got, l)
		}
		for _, c := range want.Clips {
			plan := testkit.Must(PlanClip(t.Context(), store, Request{Camera: l.Camera, From: c.From.Time, To: l.To.Time}))
			if clip := testkit.Must(plan.Cut(t.Context(), store)); clip.SHA256 != c.SHA256 {
				t.Errorf("%s's clip from %v is %+v", l.Camera, c.From, clip.Label)
			}
		}
	}
}
