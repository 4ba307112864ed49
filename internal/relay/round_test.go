package relay

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestARoundReachesEveryWatcherOnceAfterTheLastNews(t *testing.T) {
	watchers := make([]*watcher, 3*slice+5)
	for i := range watchers {
		watchers[i] = &watcher{index: i}
	}
	base, top := media.LayerSet(0).With(media.Base), media.LayerSet(0).With(media.MaxLayers-1)
	var r round
	r.begin(base, len(watchers))
	served := r.take(watchers)
	r.begin(top, len(watchers))

	visits := map[*watcher]int{}
	for r.left > 0 {
		if r.layers != base|top {
			t.Fatalf("the round is for layers %b, though some have seen neither", r.layers)
		}
		next := r.take(watchers)
		if len(next) > slice || len(visits) == 0 && next[len(next)-1].index != served[0].index-1 {
			t.Fatalf("a slice of %d ends at %d; those who have waited longest must come first", len(next), next[len(next)-1].index)
		}
		for _, w := range next {
			visits[w]++
		}
	}
	for i, w := range watchers {
		if visits[w] != 1 {
			t.Errorf("watcher %d was visited %d times", i, visits[w])
		}
	}
}
