package playout

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// keyframeOf returns a keyframe whose size of picture goes by size, and whose contents by at.
func keyframeOf(c media.Codec, label media.Layer, size byte, at time.Duration) media.Frame {
	data := []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 0, size, 0, size, byte(at / time.Second)}
	if c == media.H264 {
		data = []byte{0, 0, 0, 1, 0x09, 0xf0, 0, 0, 0, 1, 0x67, 0x42, size, 0, 0, 0, 1, 0x65, byte(at / time.Second)}
	}
	return media.Frame{Codec: c, Layer: label, Keyframe: true, Captured: start.Add(at), Data: data}
}

func TestAClimbBetweenLayersOfOneSizeDoesNotPassForTheLayerBefore(t *testing.T) {
	r := watching()
	r.give(control.Pong{Sent: 1, Layer: 0}.Append(nil)) // and all later ones are lost
	for i, step := range []struct {
		what       string
		rank, size byte
		doubted    bool
	}{
		{"the first", 1, 1, false},
		{"another like it", 1, 1, false},
		{"one of layer 1", 2, 1, true},
		{"one that parity has rebuilt whole", 0, 1, true},
		{"one of layer 0, whose encoder has changed its size", 1, 2, false},
	} {
		at := time.Duration(i) * time.Second
		r.wait(start.Add(at).Sub(r.now))
		h := wire.Header{PayloadType: 96, SSRC: 1, Seq: uint16(i), Marker: true, Timestamp: r.origin.Add(at), TransportSeq: uint16(i), Rank: step.rank}
		const descriptor = 0x10
		r.give(slices.Concat(h.Append(nil, terms.Extensions), []byte{descriptor}, keyframeOf(media.VP8, 0, step.size, at).Data))
		if len(r.seen()) != i+1 || r.Unnamed() != step.doubted {
			t.Errorf("%s: %d keyframes have passed, as layers %v, and its own is in doubt = %v", step.what, len(r.shown), r.layers, r.Unnamed())
		}
	}
}

func TestAKeyframesRankIsTakenFromAnyOfItsOwnPacketsAndNoOthers(t *testing.T) {
	for _, tc := range []struct {
		rebuilt string
		ranks   []uint8
		doubted bool
	}{
		{"its first packet", []uint8{0, 1}, false},
		{"its last packet", []uint8{1, 0}, false},
		{"all of it", []uint8{0, 0}, true},
	} {
		var l likeness
		l.hear(true, 1) // the keyframe before
		for i, rank := range tc.ranks {
			l.hear(i == 0, rank)
		}
		if doubted := l.doubts(keyframeOf(media.VP8, 0, 1, 0)); doubted != tc.doubted {
			t.Errorf("parity has rebuilt %s, and it is in doubt = %v", tc.rebuilt, doubted)
		}
	}
}

func TestAFrameHasItsKeyframesLayerWheneverThePongsCome(t *testing.T) {
	// Frame 3 is the first on layer 1.
	announce := func(r *relay) { r.give(control.Pong{Layer: 1}.Append(nil)) }
	for when, script := range map[string]func(r *relay){
		"ahead of the old layer's last frames": func(r *relay) { r.play(0, 0); announce(r); r.play(1, 4) },
		"ahead of its keyframe":                func(r *relay) { announce(r); r.play(0, 4) },
		"after the new keyframe":               func(r *relay) { r.play(0, 3); announce(r); r.play(4, 4) },
		"never, and parity rebuilds all of that": func(r *relay) {
			r.play(0, 3, 9, 10, 11)
			for range 3 {
				r.sendParity(9, 11)
			}
			r.play(4, 4)
		},
	} {
		r := watching(0, 3)
		r.ranks = map[int]uint8{0: 1, 3: 2}
		script(r)
		if r.seen(); !slices.Equal(r.layers, []media.Layer{0, 0, 0, 1, 1}) {
			t.Errorf("the Pong comes %s: layers %v", when, r.layers)
		}
	}
}
