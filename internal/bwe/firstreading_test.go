package bwe_test

import "testing"

// x264 keeps a sixth under its declared rate, so its layer always has some unused, as a still scene does.
func TestALayersFirstKeyframeIsNotTakenForItsRateForGood(t *testing.T) {
	r := newRig(fifo(1600*kbps), 1)
	middle := &r.view.Ladder[1]
	middle.Rate, middle.Doubt = 2050*kbps, 0.58
	r.run(second)
	middle.Rate, middle.Unused, middle.Doubt = 1200*kbps, 200*kbps, 0.02
	if layer := r.run(20 * second); layer != 1 {
		t.Errorf("a link of 1.6 Mbps has layer %d", layer)
	}
}
