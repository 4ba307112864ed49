//go:build linux

package bench

import (
	"strings"
	"testing"
	"time"
)

func TestSecureWebSocketsGetTheirOwnLayerThroughAStorm(t *testing.T) {
	t.Parallel()
	o := small()
	o.Command, o.Mix, o.WebSocket, o.Secure, o.Storm, o.Settle = built(t), Base, true, true, 3, 4*time.Second
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	const middle = 120 // packets a second
	if r.Viewers != 3 || r.OnTop < 0.5 || r.PacketsPerSecond >= 3*middle || r.Promises["decodable"].Checked == 0 {
		t.Errorf("got %+v", r)
	}
}

func TestJoinsAndEachKindOfRefusalAreMeasured(t *testing.T) {
	t.Parallel()
	o := small()
	o.Command, o.Secure, o.Measure = built(t), true, time.Second
	r, err := RunJoins(t.Context(), o, 9)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]Cost{"joins": r.Joins, "no camera": r.Refusals["no_camera"], "bad token": r.Refusals["bad_token"], "full": r.Refusals["full"]} {
		if c.PerCore <= 0 || c.P99 <= 0 {
			t.Errorf("%s: got %+v", name, c)
		}
	}
}

func TestTheCheckerIsToldOfEachViewersLayer(t *testing.T) {
	o := small()
	o.Viewers, o.Rush, o.Mix = 30, 60, Fleet
	s, err := o.scenario()
	if err != nil {
		t.Fatal(err)
	}
	var counts [3]int
	_, pathFor := o.Mix.links()
	for i, layer := range o.layers() {
		counts[layer]++
		for other, path := range pathFor[:top] {
			if name := s.Viewers[i].Name; strings.Contains(name, path) != (other == int(layer)) {
				t.Errorf("%s asks for layer %d", name, layer)
			}
		}
	}
	if counts != [3]int{63, 21, 6} {
		t.Errorf("got %v viewers on each layer", counts)
	}
}

func TestInTheFieldOnlyItsLinkKeepsAViewerOnItsLayer(t *testing.T) {
	t.Parallel()
	o := small()
	o.Command, o.Mix, o.Settle = built(t), Field, 4*time.Second
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	const top = 380 // packets a second. Two of the three have links for the base layer
	if r.Viewers != 3 || r.OnTop < 0.5 || r.PacketsPerSecond >= 1.5*top || r.Promises["decodable"].Checked == 0 {
		t.Errorf("got %+v", r)
	}
}

func TestWithDetailALowerLayerIsWholeAtHalfTheFrames(t *testing.T) {
	t.Parallel()
	o := small()
	o.Command, o.Mix, o.Detail = built(t), Base, true
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	// Against 30 frames a second it would have half at the most, and with 30 it would have twice too many.
	if r.OnTop < 0.6 || r.OnTop > 1.2 {
		t.Errorf("got %+v", r)
	}
}
