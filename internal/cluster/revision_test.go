package cluster

import (
	"testing"
	"time"
)

func TestARevisionCountsOnceEveryMemberHasIt(t *testing.T) {
	w := newWorld("a", "b", "c")
	for i, m := range w.members[1:] {
		m.config.Revision = ExpiringSeals
		if w.run(3 * time.Second); w.members[0].AllHave(ExpiringSeals) != (i == 1) {
			t.Errorf("with %d of the two others upgraded, it says %v", i+1, i != 1)
		}
	}
}
