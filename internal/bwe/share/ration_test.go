package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestRoomIsKeptForASilentRelaysViewersWhoHaveNoChoice(t *testing.T) {
	for rule, tc := range map[string]struct {
		after time.Duration
		come  bool
		want  int
	}{
		"while they are unseen":     {time.Minute, false, 6},
		"once, when they have come": {time.Minute, true, 6},
		"but not for ever":          {longestUnheard, false, 0},
	} {
		w, _ := site()
		for _, v := range w.viewers {
			if v.group == w.groups[0] {
				v.highest = media.Base
			}
		}
		w.run(30 * time.Second)
		had := w.kill()
		if w.run(tc.after); tc.come {
			w.arrive(had, true)
		}
		if w.run(30 * time.Second); w.groups[2].rations.all.Fixed.Steps != tc.want {
			t.Errorf("%s: it is kept for %d", rule, w.groups[2].rations.all.Fixed.Steps)
		}
	}
}
