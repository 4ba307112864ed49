package encode

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyPicturesThatNoWantedLayerKeepsAreSkipped(t *testing.T) {
	const picture = time.Second / 30
	var c Encoders
	c.strides.Store(&strides{{every: 2, interval: 2 * picture}, {every: 2, interval: 2 * picture}, {every: 1, interval: picture}})
	for _, tc := range []struct {
		rule    string
		highest int
		step    time.Duration
		want    string
	}{
		{"the lower layers keep every other", 1, picture, "+-+-+-"},
		{"the top one keeps all", 2, picture, "++++++"},
		{"so do they, if the source slows down", 1, 2 * picture, "++++++"},
	} {
		var f Forecast
		var got strings.Builder
		for n := range len(tc.want) {
			skips := f.Skips(&c, Settings{Ladder: detail, Wanted: func(layer int) bool { return layer <= tc.highest }}, time.Duration(n)*tc.step)
			got.WriteString(map[bool]string{true: "-", false: "+"}[skips])
		}
		if got.String() != tc.want {
			t.Errorf("%s: %s", tc.rule, &got)
		}
	}
}
