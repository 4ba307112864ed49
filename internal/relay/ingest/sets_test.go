package ingest

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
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

// x264Sends makes frames with a keyframe each second, which is that of a file in testdata. Only the first has parameter sets, if any does.
func x264Sends(file string, sets bool) func(int) []byte {
	nals := bytes.Split(testkit.Must(os.ReadFile("testdata/"+file+".h264")), []byte{0, 0, 1})[1:]
	return func(n int) []byte {
		switch {
		case n == 0 && sets:
			aggregate := []byte{0x78}
			for _, unit := range nals {
				unit = bytes.TrimRight(unit, "\x00")
				aggregate = append(binary.BigEndian.AppendUint16(aggregate, uint16(len(unit))), unit...)
			}
			return aggregate
		case n%25 == 0:
			return nals[2]
		}
		return []byte{nonIDR, 0x88, 0x88}
	}
}

// changesUnheard returns an encoder that went from one file's settings to another's while all its packets were lost.
func changesUnheard(t *testing.T, before, after string) *browser {
	b := publish(t, new(media.Camera), 1)
	b.sendH264(4*second, x264Sends(before, true))
	b.lose = func(int) bool { return true }
	b.sendH264(second, x264Sends(after, true))
	b.lose = nil
	b.sendH264(second, x264Sends(after, false))
	return b
}

func TestAKeyframeIsNotGivenParameterSetsWhoseSuccessorsWereLost(t *testing.T) {
	files := []string{"small", "large", "small-cabac", "large-cabac"}
	for _, before := range files {
		for _, after := range files {
			b := changesUnheard(t, before, after)
			b.RequestKeyframe(media.Base)
			whole := b.sendH264(keyframePatience+2*second, x264Sends(after, false))
			if why := b.Unfit(b.now); before == after && (whole < 13*25 || why != "") || before != after && (whole > 0 || why != noKeyframes) {
				t.Errorf("from %s to %s: %d frames are whole, and the operator is told %q", before, after, whole, why)
			}
			if b.sendH264(2*second, x264Sends(after, true)) < 25 {
				t.Errorf("from %s to %s: it stays dark once its sets have come", before, after)
			}
		}
	}
}

// Without CABAC, the quantiser has no part in how a slice is read.
func TestAKeyframeIsNotGivenAPPSWhoseSuccessorChangedOnlyTheQuantiser(t *testing.T) {
	if testkit.KnownBug(t, `frames pass for whole, until the sets come again`) {
		return
	}
	b := changesUnheard(t, "small", "small-finer")
	if whole := b.sendH264(2*second, x264Sends("small-finer", false)); whole > 0 {
		t.Errorf("%d frames pass for whole, until the sets come again", whole)
	}
}

func TestAPublisherCannotKeepARelayReadingKeyframes(t *testing.T) {
	var l lentSets
	var f codec.Framer
	admitted := func(now units.Instant) bool {
		f.Break()
		f.Resume(0)
		ok := true
		for _, piece := range f.Push(media.H264, 1, true, x264Sends("large", false)(0)) {
			ok = l.admits(now, &f, piece)
		}
		return ok
	}
	f.Discard(x264Sends("large", true)(0))
	if first, atOnce, later := admitted(1), admitted(2), admitted(units.Instant(0).Add(second)); !first || atOnce || !later {
		t.Errorf("it is read at first: %v; again at once: %v; a second later: %v", first, atOnce, later)
	}
}
