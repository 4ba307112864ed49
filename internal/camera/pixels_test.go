package camera

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAPictureTakesNoFreshMemory(t *testing.T) {
	const pictures = 30
	d := testkit.Must(open(t.Context(), source.Source{Name: film(t, small)}))
	defer d.close(nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range pictures {
		testkit.Must(d.next())
	}
	runtime.ReadMemStats(&after)
	if took := int(after.TotalAlloc-before.TotalAlloc) / (d.width * d.height * 3 / 2); took > pictures/3 {
		t.Errorf("%d pictures took the memory of %d", pictures, took)
	}
}

func TestAPictureLastsWhileAnEncoderHasIt(t *testing.T) {
	d := testkit.Must(open(t.Context(), source.Source{Name: film(t, small)}))
	defer d.close(nil)
	stuck := encoder{in: make(chan picture, 1)}
	first := testkit.Must(d.next())
	was := bytes.Clone(first.pixels.i420)
	stuck.offer(first)
	for range 10 {
		stuck.offer(testkit.Must(d.next()))
	}
	if !bytes.Equal((<-stuck.in).pixels.i420, was) {
		t.Error("it was overwritten")
	}
	if len(d.buffers) != 2 {
		t.Errorf("there is room for %d pictures, though the encoder took one", len(d.buffers))
	}
}
