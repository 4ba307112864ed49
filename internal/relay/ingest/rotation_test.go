package ingest

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestEveryLayerFollowsAPhoneThatIsTurnedAndGetsOneKeyframe(t *testing.T) {
	b := publish(t, &media.Camera{}, 1000, 4000)
	b.rotation, b.lose = 3, func(n int) bool { return n%23 == 0 }
	b.run(2 * second)
	for _, rotation := range []media.Rotation{1, 2, 0, 3} {
		b.rotation = rotation
		frames := b.run(second)
		for l := range b.encodings {
			track := &b.camera.Tracks[l]
			if got := track.At(track.Head() - 1).Rotation; got != rotation {
				t.Errorf("layer %d is turned by %d degrees, want %d", l, got.Degrees(), rotation.Degrees())
			}
			keyframes := slices.DeleteFunc(frames[l], func(f received) bool { return !f.Keyframe })
			if len(keyframes) != 1 || keyframes[0].Rotation != rotation {
				t.Errorf("layer %d had %d keyframes after a turn to %d degrees, want one that is turned so", l, len(keyframes), rotation.Degrees())
			}
		}
	}
}
