package ingest

import (
	"bytes"
	"encoding/binary"
	"os"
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

// Without CABAC the quantiser has no part in how a slice is read, so nothing in small-finer's keyframes tells them from small's.
func TestAKeyframeIsNotGivenParameterSetsWhoseSuccessorsWereLost(t *testing.T) {
	files := []string{"small", "small-finer", "large", "small-cabac", "large-cabac"}
	for _, before := range files {
		for _, after := range files {
			b := changesUnheard(t, before, after)
			b.RequestKeyframe(media.Base)
			whole := b.sendH264(keyframePatience+2*second, x264Sends(after, false))
			if why := b.Unfit(b.now); whole > 0 || why != noKeyframes {
				t.Errorf("from %s to %s: %d frames are whole, and the operator is told %q", before, after, whole, why)
			}
			if b.sendH264(2*second, x264Sends(after, true)) < 25 {
				t.Errorf("from %s to %s: it stays dark once its sets have come", before, after)
			}
		}
	}
}

func TestParameterSetsThatAWaitingEncoderMayHaveChangedInALossAreNotUsed(t *testing.T) {
	b := publish(t, new(media.Camera), 1)
	b.Attach(nil)
	b.sendH264(4*second, setsOnce(30))
	b.lose = func(int) bool { return true }
	b.sendH264(frameTime, setsOnce(40))
	b.lose = nil
	b.sendH264(2*second, noSets)
	b.Attach(b.camera)
	if n := b.countSPS(30); n > 0 {
		t.Errorf("%d keyframes were given the old ones", n)
	}
}

// asking has the session ask for a keyframe twice a second while it needs one, as a relay does.
func (b *browser) asking(frame func(int) []byte) func(int) []byte {
	return func(n int) []byte {
		if n%12 == 0 && b.Broken(b.now) != 0 {
			b.RequestKeyframe(media.Base)
		}
		return frame(n)
	}
}

func TestAnEncoderThatObeysAFIRIsShownAgainAtOnceAfterEachLoss(t *testing.T) {
	b := publish(t, new(media.Camera), 1)
	b.sendH264(4*second, x264Sends("small", true))
	e := b.encodings[0]
	obeys := b.asking(func(n int) []byte {
		asked := e.firs > 0
		if e.firs = 0; asked {
			return x264Sends("large", true)(0)
		}
		return x264Sends("large", false)(n)
	})
	for loss := range 40 {
		b.lose = func(int) bool { return true }
		b.sendH264(frameTime, obeys)
		b.lose = nil
		if whole := b.sendH264(4*second, obeys); whole < 3*25 || b.Hopeless() != "" {
			t.Fatalf("after loss %d, %d frames of 100 are whole, and the session is ended with %q", loss, whole, b.Hopeless())
		}
	}
}

func TestASessionIsEndedOnlyIfItsEncoderKeepsIgnoringFIRs(t *testing.T) {
	bare, setsOnly := x264Sends("small", false), func(int) []byte { return picture(nonIDR, 300) }
	for _, tc := range []struct {
		rule     string
		then     func(*browser)
		hopeless bool
	}{
		{"bare keyframes for 14 s", func(b *browser) { b.sendH264(14*second, b.asking(bare)) }, true},
		{"nothing else for 14 s", func(b *browser) { b.sendH264(14*second, b.asking(func(int) []byte { return bare(0) })) }, true},
		{"bare keyframes for 10 s", func(b *browser) { b.sendH264(10*second, b.asking(bare)) }, false},
		{"an outage does not count", func(b *browser) {
			b.sendH264(2*second, b.asking(bare))
			b.lose = func(int) bool { return true }
			b.sendH264(30*second, b.asking(bare))
			b.lose = nil
			b.sendH264(2*second, b.asking(bare))
		}, false},
		{"sets that come by themselves will do", func(b *browser) {
			b.sendH264(10*second, b.asking(bare))
			b.sendH264(frameTime, setsOnly)
			b.sendH264(10*second, b.asking(bare))
		}, false},
	} {
		b := changesUnheard(t, "small", "small")
		if tc.then(b); (b.Hopeless() != "") != tc.hopeless {
			t.Errorf("%s: it is ended with %q", tc.rule, b.Hopeless())
		}
	}
}

func TestASessionIsNotEndedWhileItsEncodersNextKeyframeMayBringTheSets(t *testing.T) {
	b := publish(t, new(media.Camera), 1)
	b.sendH264(4*second, setsOnce(30))
	b.encodings[0].seq++
	b.sendH264(30*second, b.asking(func(int) []byte { return noSets(0) }))
	if why := b.Hopeless(); why != "" || b.encodings[0].firs == 0 {
		t.Errorf("it is ended with %q, after %d FIRs", why, b.encodings[0].firs)
	}
}
