package drill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
)

func TestEventsTellOfEachGapChangeAndLateFrameOnce(t *testing.T) {
	const ms = time.Millisecond
	s := parse(t, "relays: 2\ncameras: [{name: cam}]\nviewers: [{name: v, watch: {cameras: cam}}]")
	var out strings.Builder
	e := newEvents(&out, s, check.New(s))
	e.Watch(record.Watch{At: 5 * ms})
	for i, f := range []struct {
		captured, sent time.Duration
		relay, layer   int
	}{{10 * ms, 50 * ms, 0, 0}, {40 * ms, 80 * ms, 0, 0}, {70 * ms, 110 * ms, 0, 1}, {100 * ms, 600 * ms, 0, 1}, {630 * ms, 670 * ms, 1, 1}} {
		id := uint32(i + 1)
		e.Capture(record.Capture{At: f.captured, Layer: f.layer, Stamp: id, Digest: id, Size: 100})
		for range 2 {
			e.Send(record.Send{At: f.sent, Relay: f.relay, Session: uint64(f.relay), Stamp: id})
		}
		e.Deliver(record.Delivery{At: f.sent + ms, Relay: f.relay, Stamp: id, Digest: id, Size: 100})
	}
	e.finish()
	v, cam := s.Viewers[0].Name, s.Cameras[0].Name
	want := []string{
		"late 600 " + v + " 0 4 100",
		"picture 111 " + v + " 0 111 1", "picture 51 " + v + " 0 81 0", "picture 601 " + v + " 0 601 1", "picture 671 " + v + " 1 671 1",
		"sent 50 " + v + " 0 110", "sent 600 " + v + " 0 600", "sent 670 " + v + " 1 670",
		"watch 5 " + v + " " + cam,
	}
	if got := slices.Sorted(strings.SplitSeq(strings.TrimSpace(out.String()), "\n")); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestPartsGetLikeSharesWhenAFewCamerasHaveMostViewers(t *testing.T) {
	const parts, viewers = 10, 6000
	s := parse(t, "cameras: [{name: cam, count: 1000}]\nviewers: [{name: v, count: 6000, watch: {cameras: cam, zipf: 0.8}}]")
	counts := make([]int, parts)
	_, placed := split(s, parts)
	for _, part := range placed {
		counts[part]++
	}
	if most := slices.Max(counts); most > viewers/parts*11/10 {
		t.Errorf("the parts have %v viewers, want none a tenth over its share", counts)
	}
}
