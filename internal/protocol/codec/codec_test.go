package codec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pion/rtp/codecs"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	aud, sei, sps, pps = "\x09\xf0", "\x06sei", "\x67sps", "\x68pps"
	idr, slice         = "\x65\x88idr", "\x41\x9aslice"
	laterSlice         = "\x41\x1alower half"
)

func filler(size int) string {
	var b strings.Builder
	for i := 0; b.Len() < size; i++ {
		fmt.Fprint(&b, i, " ")
	}
	return b.String()[:size]
}

func annexB(units ...string) []byte {
	return []byte(string(startCode) + strings.Join(units, string(startCode)))
}

func someFrames() (frames []media.Frame) {
	for _, size := range []int{0, 1, 1186, 1193, 1195, 1196, 1198, 1199, 2397, 2398, 58000} {
		body := filler(size)
		frames = append(frames,
			media.Frame{Codec: media.VP8, Keyframe: true, Data: []byte("\x10" + body)},
			media.Frame{Codec: media.VP8, Data: []byte("\x11" + body)},
			media.Frame{Codec: media.H264, Keyframe: true, Data: annexB(aud, sps, pps, sei, idr+body)},
			media.Frame{Codec: media.H264, Data: annexB(slice+body, laterSlice+body)})
	}
	return frames
}

func TestAFrameWithALargeSEIIsFramedWhole(t *testing.T) {
	var framer Framer
	framer.Resume(0)
	for n, size := range []int{40_000, 10, 1_000_000, 10} {
		frame := media.Frame{Codec: media.H264, Timestamp: media.Timestamp(3000 + 3000*n), Data: annexB(sei+filler(size), slice)}
		var got []byte
		new(Splitter).Split(frame, func(p media.Packet) {
			for _, piece := range framer.Push(media.H264, p.Timestamp, p.Last, p.Payload) {
				got, _ = Join(got, media.H264, piece.Payload)
			}
		})
		if !bytes.Equal(got, frame.Data) {
			t.Errorf("of %d bytes, %d came out", len(frame.Data), len(got))
		}
	}
	if room := cap(framer.preamble) + cap(framer.pieces); room > 3*usualPreamble {
		t.Errorf("room for %d packets is kept", room)
	}
}

func TestFramesComeBackExactly(t *testing.T) {
	var splitter Splitter
	for _, frame := range someFrames() {
		var framer Framer
		var ours, theirs []byte
		var pionH264 codecs.H264Packet
		var sizes []int
		framer.Resume(0)
		frame.Timestamp = 3000
		splitter.Split(frame, func(p media.Packet) {
			if StartsKeyframe(frame.Codec, p.Payload) != (p.First && frame.Keyframe) {
				t.Errorf("packet %d of %.8q is mistaken about starting a keyframe", len(sizes), frame.Data)
			}
			part, _ := new(codecs.VP8Packet).Unmarshal(p.Payload)
			if frame.Codec == media.H264 {
				part, _ = pionH264.Unmarshal(p.Payload)
			}
			theirs, sizes = append(theirs, part...), append(sizes, len(p.Payload))
			for _, piece := range framer.Push(frame.Codec, p.Timestamp, p.Last, p.Payload) {
				if ours, _ = Join(ours, frame.Codec, piece.Payload); piece.Keyframe != frame.Keyframe || !piece.Linked {
					t.Errorf("%.8q is framed as %+v", frame.Data, piece.Packet.Keyframe)
				}
			}
		})
		if !bytes.Equal(ours, frame.Data) || !bytes.Equal(theirs, frame.Data) || slices.Max(sizes) > wire.MaxPayload {
			t.Errorf("%v frame of %d bytes, in %v: we join %d, Pion %d", frame.Codec, len(frame.Data), sizes, len(ours), len(theirs))
		}
		if last := len(sizes) - 1; frame.Codec == media.VP8 && last > 0 && (slices.Min(sizes[:last]) != sizes[0] || sizes[last] > sizes[0]) {
			t.Errorf("packets of %v bytes cannot go in one call", sizes)
		}
	}
}

func TestWhatAFramerLetsOut(t *testing.T) {
	type packet struct {
		t       media.Timestamp
		payload string // ends in "." for a marker; "gap" for a Break
	}
	stap := func(units ...string) string {
		var all [][]byte
		for _, unit := range units {
			all = append(all, []byte(unit))
		}
		return string(aggregate(nil, all...))
	}
	const vp8Key, vp8Delta, vp8More = "\x10\x00key", "\x10\x01delta", "\x00more"
	for _, tc := range []struct {
		rule  string
		codec media.Codec
		in    []packet
		// Each frame is K, L if it is linked to the one before, or U; then its payloads.
		want []string
	}{
		{"a long descriptor is cut to one byte", media.VP8,
			[]packet{{1, "\x90\xe0\x81\x02\x03\x40\x00key"}, {1, "\x80\x80\x05more."}}, []string{"K", vp8Key, vp8More + "."}},
		{"a frame without its start is left out, and unlinks the next", media.VP8,
			[]packet{{1, vp8Key + "."}, {0, "gap"}, {2, vp8More + "."}, {3, vp8Delta + "."}, {4, vp8Delta + "."}},
			[]string{"K", vp8Key + ".", "U", vp8Delta + ".", "L", vp8Delta + "."}},
		{"an abandoned frame unlinks the next", media.VP8,
			[]packet{{1, vp8Key}, {2, vp8Delta + "."}}, []string{"K", vp8Key, "U", vp8Delta + "."}},
		{"padding changes nothing", media.VP8,
			[]packet{{1, vp8Key + "."}, {1, ""}, {2, vp8Delta + "."}}, []string{"K", vp8Key + ".", "L", vp8Delta + "."}},
		{"what comes before an IDR is part of the keyframe", media.H264,
			[]packet{{1, aud}, {1, sps}, {1, pps}, {1, idr + "."}}, []string{"K", aud, sps, pps, idr + "."}},
		{"a unit with no slice is left out, and unlinks nothing", media.H264,
			[]packet{{1, stap(sps, pps, idr+".")}, {2, sei + "."}, {3, slice}, {3, laterSlice + "."}},
			[]string{"K", stap(sps, pps, idr+"."), "L", slice, laterSlice + "."}},
		{"a bare IDR is given the last parameter sets", media.H264,
			[]packet{{1, stap(sps, pps)}, {2, idr + "."}}, []string{"K", stap(sps, pps), idr + "."}},
		{"an IDR is no use without any", media.H264, []packet{{1, aud}, {1, idr + "."}}, nil},
		{"an IDR right after a gap may have lost new ones", media.H264,
			[]packet{{1, stap(sps, pps)}, {0, "gap"}, {2, idr + "."}}, nil},
		{"parameter sets make no keyframe of a delta frame", media.H264,
			[]packet{{1, stap(sps, pps)}, {1, slice + "."}}, []string{"U", stap(sps, pps), slice + "."}},
	} {
		var framer Framer
		var got []string
		for _, p := range tc.in {
			if p.payload == "gap" {
				framer.Break()
				continue
			}
			for _, piece := range framer.Push(tc.codec, p.t, strings.HasSuffix(p.payload, "."), []byte(p.payload)) {
				switch {
				case piece.First && piece.Keyframe:
					got = append(got, "K")
				case piece.First && piece.Linked:
					got = append(got, "L")
				case piece.First:
					got = append(got, "U")
				}
				if got = append(got, string(piece.Payload)); piece.Last != bytes.HasSuffix(piece.Payload, []byte(".")) {
					t.Errorf("%s: Last is %v on %q", tc.rule, piece.Last, piece.Payload)
				}
			}
		}
		if !slices.Equal(got, tc.want) {
			t.Errorf("%s:\n got %q\nwant %q", tc.rule, got, tc.want)
		}
	}
}

func FuzzPayloads(f *testing.F) {
	f.Add([]byte("\x00\x90\xe0\x81\x02\x03\x40\x00key|\x01\x00more"), false)
	f.Add([]byte("\x00"+sps+"|\x00\x78\x00\x04"+pps+"|\x00\x7c\x85\x88|\x01\x7c\x45end"), true)
	f.Fuzz(func(t *testing.T, data []byte, h264 bool) {
		c := media.VP8
		if h264 {
			c = media.H264
		}
		new(Splitter).Split(media.Frame{Codec: c, Data: data}, func(p media.Packet) {
			if len(p.Payload) > wire.MaxPayload {
				t.Errorf("a payload of %d bytes", len(p.Payload))
			}
		})
		var framer Framer
		nth := -1
		for packet := range bytes.SplitSeq(data, []byte("|")) {
			if len(packet) == 0 {
				framer.Break()
				nth = -1
				continue
			}
			StartsKeyframe(c, packet[1:])
			for _, piece := range framer.Push(c, media.Timestamp(packet[0]>>1), packet[0]&1 != 0, packet[1:]) {
				if _, _ = Join(nil, c, piece.Payload); piece.First != (piece.Nth == 0) || !piece.First && piece.Nth != nth+1 {
					t.Fatalf("piece %d came after piece %d", piece.Nth, nth)
				}
				if nth = piece.Nth; piece.Last {
					nth = -1
				}
			}
		}
	})
}
