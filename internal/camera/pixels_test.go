package camera

import (
	"runtime"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAPictureTakesNoFreshMemory(t *testing.T) {
	const pictures = 30
	d := testkit.Must(open(t.Context(), source.Source{Name: film(t, small)}))
	defer d.End(nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range pictures {
		testkit.Must(d.Next())
	}
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc-before.TotalAlloc) / (d.Width * d.Height * 3 / 2); took > pictures/3 {
		t.Errorf("%d pictures took the memory of %d", pictures, took)
	}
}
