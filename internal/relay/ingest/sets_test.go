package ingest

import (
	"bytes"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// setsOnce makes frames with a keyframe each second, of which only the first has parameter sets. Its SPS has that level.
func setsOnce(level byte) func(int) []byte {
	return func(n int) []byte {
		switch {
		case n == 0:
			return bytes.Replace(picture(idr, 1200), spsOf(30), spsOf(level), 1)
		case n%25 == 0:
			return []byte{idr, 0x88, 0x88}
		}
		return []byte{nonIDR, 0x88, 0x88}
	}
}

func spsOf(level byte) []byte { return []byte{0x67, 66, 0, level} }

func noSets(n int) []byte { return setsOnce(0)(n + 1) }

// countSPS sends more keyframes that have no parameter sets, and returns how many packets of the track then have an SPS of that level.
func (b *browser) countSPS(level byte) (n int) {
	b.sendH264(4*second, noSets)
	track := &b.camera.Tracks[media.Base]
	for range 3 {
		from := track.Head()
		b.sendH264(3*frameTime, func(int) []byte { return noSets(24) })
		for i := from; i < track.Head(); i++ {
			n += bytes.Count(track.At(i).Payload, spsOf(level))
		}
	}
	return n
}

func TestParameterSetsThatCameWhileAnEncoderWaitedAreUsed(t *testing.T) {
	for rule, shownBefore := range map[string]bool{"a spare's only ones": false, "ones that have changed": true} {
		b := publish(t, new(media.Camera), 1)
		if shownBefore {
			b.sendH264(4*second, setsOnce(30))
		}
		b.Attach(nil)
		b.sendH264(4*second, setsOnce(40))
		b.Attach(b.camera)
		if b.countSPS(40) == 0 {
			t.Errorf("%s: no keyframe has them", rule)
		}
	}
}

func TestAKeyframeIsNotGivenParameterSetsWhoseSuccessorsWereLost(t *testing.T) {
	if testkit.KnownBug(t, `keyframes have the SPS from before`) {
		return
	}
	b := publish(t, new(media.Camera), 1)
	b.sendH264(4*second, setsOnce(30))
	b.lose = func(int) bool { return true }
	b.sendH264(second, setsOnce(40))
	b.lose = nil
	if n := b.countSPS(30); n > 0 {
		t.Errorf("%d keyframes have the SPS from before the change", n)
	}
}
