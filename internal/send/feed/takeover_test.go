package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestTimeDoesNotGoBackWhenASlowerSourceTakesOver(t *testing.T) {
	for _, late := range []time.Duration{60 * ms, 200 * ms} {
		layer := media.Base
		r := newRig(t, link(8000*kbps), fixed(&layer))
		r.run(2 * second)
		r.late = late
		r.restart(r.now, r.stamp(r.now).Add(time.Hour))
		replaced := r.now
		r.run(second)
		for i, f := range r.frames[1:] {
			if back := r.frames[i].captured.Sub(f.captured); back >= 0 {
				t.Errorf("a source that is %v late: time went back by %v", late, back)
			}
		}
		if r.frames[len(r.frames)-1].captured < replaced {
			t.Errorf("a source that is %v late is not shown within a second", late)
		}
	}
}
