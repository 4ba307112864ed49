package server

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/still"
)

func TestAnOldKeyframeIsNotPassedOffAsTheNewestFrame(t *testing.T) {
	for offset, exact := range map[int64]bool{700: true, -400: true, -401: false, -18_000: false} {
		d := still.Description{Source: still.Keyframe, OffsetMs: offset}
		if (stillQuery{}).compare(&d); d.Exact != exact || (d.OffsetMs == offset) == exact {
			t.Errorf("a keyframe of %+d ms is described as %+v", offset, d)
		}
	}
}
