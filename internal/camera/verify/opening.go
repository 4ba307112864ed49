package verify

import (
	"bytes"
	"cmp"
	"regexp"
	"strconv"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// Opening is what a stream's first packet says of the source's encoder.
type Opening struct {
	SPS  string // stands for the encoder's settings
	Said bool   // what they are, as x264 does only at the start of a stream
	Held int    // pictures, beyond its B-frames. Timestamps show none of them
	// Reordered is the pictures' delay by B-frames, for a stream with no timestamps to show it.
	Reordered int
	// Amends is the earlier opening of its connection, if this one has only another SPS.
	Amends *Opening
}

// readOpening takes a first packet, with the stream's parameter sets before it.
func readOpening(packet []byte) Opening {
	o := Opening{SPS: string(findSPS(packet))}
	if options := settings(packet, "x265 (build"); len(options) > 0 {
		o.Said, o.Held, o.Reordered = true, x265Holds(options), reorderedBy(options["bframes"], 0)
		return o
	}
	var vui h264.SPS_VUI
	if sps := avc.ParseSPS([]byte(o.SPS)); sps != nil && sps.VUI != nil {
		vui = *sps.VUI
	}
	var depth int
	if vui.BitstreamRestriction != nil {
		depth = int(min(vui.BitstreamRestriction.MaxNumReorderFrames, MostReordered))
	}
	options := settings(packet, x264Banner)
	o.Reordered = reorderedBy(options["bframes"], depth)
	if o.Said = len(options) > 0; !o.Said {
		return o
	}
	o.Held = x264Holds(packet)
	if options["sliced_threads"] == 0 && options["threads"] > 1 { // its lookahead then has a thread, and a queue for it
		o.Held += options["bframes"] + 1
	}
	if vui.TimingInfo != nil && !vui.TimingInfo.FixedFrameRateFlag {
		o.Held++ // it waits for the next picture, to learn how long this one lasts
	}
	return o
}

// MostReordered is H.264's limit on the pictures that a decoder keeps.
const MostReordered = bitstream.MostReordered

// reorderedBy adds the B-frames that an encoder waits for to the pictures that our decoder does. Either may
// be unknown: it takes at least as many B-frames as the depth, and x264 and x265 nest theirs two deep.
func reorderedBy(bframes, depth int) int {
	return max(bframes, depth) + cmp.Or(depth, min(bframes, 2))
}

// After returns what is known, given what the last connection showed. A client of
// a server joins in mid-stream, and the encoder is then the same unless its SPS is not.
func (o Opening) After(last Opening) Opening {
	if !o.Said && o.SPS != "" && o.SPS == last.SPS {
		return last
	}
	return o
}

// replaces reports whether a later keyframe of the same connection may be from another encoder.
func (o Opening) replaces(last Opening) bool {
	return o != last && (o.Said || o.SPS != "" && o.SPS != last.SPS)
}

// sameEncoder reports whether two sequence parameter sets agree in what no encoder changes as it runs, or cannot be compared.
func sameEncoder(one, other string) bool {
	a, b := avc.ParseSPS([]byte(one)), avc.ParseSPS([]byte(other))
	return a == nil || b == nil ||
		a.ProfileIdc == b.ProfileIdc && a.PicOrderCntType == b.PicOrderCntType && a.Log2MaxFrameNumMinus4 == b.Log2MaxFrameNumMinus4 && a.MaxNumRefFrames == b.MaxNumRefFrames
}

// findSPS returns H.264's sequence parameter set, from an avcC record or from between start codes.
// Of several it is the last, since ffmpeg puts the connection's first before a keyframe's own.
func findSPS(packet []byte) (sps []byte) {
	const record = 8 // bytes before the first, of which the last two are its length
	if len(packet) > record && packet[0] == 1 {
		return packet[record:min(record+int(packet[record-2])<<8+int(packet[record-1]), len(packet))]
	}
	for unit := range bytes.SplitSeq(packet, []byte{0, 0, 1}) {
		if len(unit) > 0 && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS {
			sps = bytes.TrimRight(unit, "\x00")
		}
	}
	return sps
}

const x264Banner = "x264 - core"

var setting = regexp.MustCompile(` (threads|sliced_threads|frame-threads|bframes|rc_lookahead|rc-lookahead)=(\d{1,3})\b`)

// settings returns those that an encoder writes into its first packet, after its banner.
func settings(packet []byte, banner string) map[string]int {
	_, text, _ := bytes.Cut(packet, []byte(banner))
	text, _, _ = bytes.Cut(text, []byte{0})
	options := map[string]int{}
	for _, match := range setting.FindAllSubmatch(text, -1) {
		options[string(match[1])], _ = strconv.Atoi(string(match[2]))
	}
	return options
}

// x265Holds returns how many pictures x265 keeps back beyond its B-frames, as measured on version 3.5.
func x265Holds(options map[string]int) int {
	switch threads, lookahead := options["frame-threads"], options["rc-lookahead"]; {
	case lookahead > 0:
		return threads + lookahead + 2
	case threads > 1:
		return threads
	}
	return 0
}

// x264Holds returns how many pictures x264's settings name, beyond the B-frames.
func x264Holds(packet []byte) int {
	options := settings(packet, x264Banner)
	held := max(0, options["rc_lookahead"]-options["bframes"])
	if options["sliced_threads"] == 0 { // each thread works on a picture of its own
		held += max(0, options["threads"]-1)
	}
	return held
}
