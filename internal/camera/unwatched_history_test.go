package camera

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestLittleIsKeptOfAnUnwatchedSourceWithNoKeyframes(t *testing.T) {
	h, data, began := &History{}, make([]byte, 1<<20), time.Now()
	for i := range 100 {
		h.Unit(source.ID{Connection: 1}, ingest.Unit{Key: i == 0, Data: data, Arrived: began.Add(time.Duration(i) * time.Second)})
	}
	if h.units.bytes > 16<<20 {
		t.Errorf("%d MB are kept", h.units.bytes>>20)
	}
}
