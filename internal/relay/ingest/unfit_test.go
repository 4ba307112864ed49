package ingest

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// sendH264 sends a frame every frameTime, each of one packet, and returns how many whole ones the track took.
func (b *browser) sendH264(d time.Duration, frame func(n int) []byte) (whole int) {
	e, track := b.encodings[0], &b.camera.Tracks[media.Base]
	e.size = 0
	for n := range int(d / frameTime) {
		e.seq++
		e.history[e.seq] = rtp.Packet{Payload: frame(n), Header: rtp.Header{
			Version: 2, PayloadType: 102, SSRC: e.ssrc, SequenceNumber: e.seq, Timestamp: uint32(b.stamp(e, b.now)), Marker: true,
		}}
		b.transmitRTP(e.history[e.seq], 10, e.rid)
		clear(e.history)
		from := track.Head()
		b.read[media.Base] = 1 << 40 // they are not the frames that run expects
		b.run(frameTime)
		for i := from; i < track.Head(); i++ {
			if p := track.At(i); len(p.Payload) > maxPayload {
				b.t.Fatalf("a payload of %d bytes would be sent on", len(p.Payload))
			} else if p.Last {
				whole++
			}
		}
		b.Unfit(b.now)
	}
	return whole
}

// picture returns a payload with parameter sets, an SEI that names a recovery point, and one slice.
func picture(kind byte, size int) []byte {
	units := []byte{0x78, 0, 4, 0x67, 66, 0, 30, 0, 2, 0x68, 0xce, 0, 5, 0x06, 6, 1, 0xc4, 0x80}
	size -= len(units) + 2
	return append(append(units, byte(size>>8), byte(size), kind), bytes.Repeat([]byte{0x88}, size-1)...)
}

const idr, nonIDR = 0x65, 0x41

func TestAStockEncoderIsShownOrTheOperatorIsToldWhy(t *testing.T) {
	for rule, tc := range map[string]struct {
		frame func(n int) []byte
		why   string
	}{
		"small packets":                {func(int) []byte { return picture(idr, 1200) }, ""},
		"packets that fill a datagram": {func(int) []byte { return picture(idr, 1460) }, ""},
		"jumbo packets":                {func(int) []byte { return picture(idr, 1600) }, tooLarge},
		"no keyframes":                 {func(int) []byte { return picture(nonIDR, 1200) }, noKeyframes},
	} {
		b := publish(t, new(media.Camera), 1)
		if whole, why := b.sendH264(20*second, tc.frame), b.Unfit(b.now); why != tc.why || tc.why == "" && whole < 450 {
			t.Errorf("%s: %d frames of 500 came, and the operator is told %q", rule, whole, why)
		}
	}
}

func TestAKeyframeThatNeverComesWhenAskedForIsToldOf(t *testing.T) {
	for every, want := range map[int]string{250: "", 10_000: noKeyframes} {
		b := publish(t, new(media.Camera), 1)
		b.sendH264(40*second, func(n int) []byte {
			if b.RequestKeyframe(media.Base); n%every == 0 {
				return picture(idr, 1200)
			}
			return picture(nonIDR, 1200)
		})
		if why := b.Unfit(b.now); why != want {
			t.Errorf("with a keyframe in %d frames, the operator is told %q", every, why)
		}
	}
}

func TestAStockEncoderWithIntraRefreshIsShown(t *testing.T) {
	if testkit.KnownBug(t, `no viewer could start`) {
		return
	}
	b := publish(t, new(media.Camera), 1)
	if b.sendH264(10*second, func(int) []byte { return picture(nonIDR, 1200) }) == 0 {
		t.Error("no viewer could start, though every picture is a recovery point")
	}
}

func TestAnEncoderWhosePacketsAreTooLargeToArriveIsToldOfItsMTU(t *testing.T) {
	b := publish(t, new(media.Camera), 1)
	b.sendH264(20*second, func(int) []byte { return picture(nonIDR, 300) }) // only its small frames come
	if why := b.Unfit(b.now); !strings.Contains(why, "MTU") {
		t.Errorf("the operator is told %q", why)
	}
}

// An encoder whose keyframes are too large to be put together looks like one that makes none.
func TestAnEncoderIsNotSaidToSendNoKeyframes(t *testing.T) {
	b := publish(t, new(media.Camera), 1)
	b.sendH264(20*second, func(n int) []byte {
		if n%25 == 0 {
			return []byte{0x7c, 0x45, 0x88} // only the last fragment of one
		}
		return picture(nonIDR, 300)
	})
	if why := b.Unfit(b.now); strings.Contains(why, "sent no") || !strings.Contains(why, "4800000 bytes") {
		t.Errorf("the operator is told %q", why)
	}
}
