package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const gib = 1 << 30

func TestAGatewayRefusesAPilotForWhomItHasNoMemory(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		memory Memory
		pilots int
		want   error
	}{
		{"the chart's holds 36 who are recorded, and more", Memory{4 * gib, true}, 60, nil},
		{"but not all that its cores could read", Memory{4 * gib, true}, 70, errNoMemory},
		{"those who are not recorded need little", Memory{4 * gib, false}, 120, nil},
		{"the smallest takes one", Memory{gib / 8, true}, 0, nil},
	} {
		r := room{cores: 4, usual: 1.2, pilots: tc.pilots, resting: float64(tc.pilots) * restingCores["rtmp"], memory: tc.memory}
		for _, helper := range []float64{0, 10} {
			if err := r.forPilotWith("rtmp", helper); err != tc.want {
				t.Errorf("%s: with a helper of %v cores: %v", tc.rule, helper, err)
			}
		}
	}
}

func TestAGatewaysMemoryIsItsContainersOrItsShareOfTheMachines(t *testing.T) {
	for _, tc := range []struct {
		machine, limit int64
		cores          float64
		want           int64
	}{{64, 6, 19, 6}, {64, 0, 0, 64}, {64, 100, 0, 64}, {64, 0, 1, 4}, {64, 0, 8, 8}, {2, 0, 8, 2}} {
		if got := memoryOf(tc.machine*gib, tc.limit*gib, tc.cores); got != tc.want*gib {
			t.Errorf("%+v: it plans for %d GiB", tc, got/gib)
		}
	}
}

func TestAGatewayThatIsFullByMemoryKeepsThePlaceOfAPilotWhoHasJustLeft(t *testing.T) {
	g := &Gateway{config: Config{Cores: 4, Memory: Memory{4 * gib, true}}, pilots: map[string]*pilot{}, redials: map[string]*redial{}}
	for n := range 65 {
		name := strconv.Itoa(n)
		if g.redials[name] = (&redial{leftAt: time.Now().Add(time.Hour)}); n >= 10 { // so that it lasts on a slow host
			g.pilots[name] = &pilot{call: &ingest.Call{Protocol: "rtmp"}}
		}
	}
	if err := g.makeWay(time.Now(), "newcomer", "rtmp"); err != errNoMemory {
		t.Errorf("a newcomer gets %v", err)
	}
	if err := g.makeWay(time.Now(), "0", "rtmp"); err != nil {
		t.Errorf("a pilot who calls again gets %v", err)
	}
}
