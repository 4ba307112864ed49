package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// wall has one viewer open so many thumbnails.
func (w *world) wall(thumbnails int, l *link) {
	for _, v := range w.join(thumbnails, l) {
		v.highest = media.Base
	}
}

func TestOnePictureAmongThumbnailsIsNoCrowd(t *testing.T) {
	w, l := newWorld().address(0), &link{rate: 100 * mbps}
	focused := w.join(1, l)[0]
	w.wall(5, l)
	if w.run(1500 * time.Millisecond); focused.now != top || focused.share.Held {
		t.Fatalf("it is on layer %d, and has %+v", focused.now, focused.share)
	}
	w.wall(1, l)
	if w.run(10 * time.Second); focused.fell {
		t.Error("one more thumbnail has cost it its layer")
	}
	w.viewers[1].highest = top
	if w.run(100 * time.Millisecond); !focused.share.Crowded || !w.viewers[1].share.Crowded {
		t.Error("two large pictures do not take each other for neighbours")
	}
}

func TestAPageThatIsLoadedAgainIsNotItsOwnNeighbour(t *testing.T) {
	for _, goodbye := range []bool{true, false} {
		w, l := newWorld().address(0), &link{rate: 100 * mbps}
		w.groups = w.groups[:1]
		last := w.join(1, l)[0]
		if w.run(10 * time.Second); goodbye {
			last.group.Leave(&last.Member)
		}
		w.viewers = nil
		v := w.join(1, l)[0]
		if w.run(1500 * time.Millisecond); v.now != top {
			t.Errorf("with a goodbye %t: it is on layer %d", goodbye, v.now)
		}
	}
}

func TestAFewPrivateLinksAreNoCrowdThoughMostAreAlike(t *testing.T) {
	w := newWorld().address(0)
	for _, rate := range []units.Bitrate{4600, 4650, 4700, 1800, 2900} {
		w.join(1, &link{rate: rate * units.Kbps})
	}
	w.run(time.Minute)
	for _, v := range w.viewers {
		if v.share.Crowded || v.fell || v.now != v.within(v.link.rate) {
			t.Errorf("on its own %v, a viewer is on layer %d after %d changes, and has %+v", v.link.rate, v.now, len(v.changes), v.share)
		}
	}
}
