package camera

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDecodersThatAreKilledInQuickSuccessionCostNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for every, want := range map[time.Duration]int{200 * time.Millisecond: 16, 20 * time.Second: 2} {
			sp, replaced := &spool{tape: new(tape)}, 0
			for ; sp.rewind(nil) && replaced < 99; time.Sleep(every) {
				replaced++
			}
			if replaced != want {
				t.Errorf("at one each %v, %d are replaced", every, replaced)
			}
		}
	})
}
