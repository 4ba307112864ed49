package camera

import (
	"io"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestADecoderThatIsSlowToDieIsStillKnownToHaveCrashed(t *testing.T) {
	t.Parallel()
	c := &child{Cmd: exec.Command("sh", "-c", "exec >&-; read x; kill -9 $$"), life: t.Context()}
	input, output := testkit.Must(c.StdinPipe()), testkit.Must(c.StdoutPipe())
	testkit.Must(0, c.Cmd.Start())
	defer c.Wait()
	io.ReadAll(output)
	began := time.Now()
	if time.AfterFunc(300*time.Millisecond, func() { input.Close() }); !c.crashed() && (time.Since(began) < 3*time.Second || !c.crashedWithin(time.Minute)) { // the host may have stalled
		t.Error("it passes for one whose source has ended")
	}
}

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
