package ingest

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// told is what a stream has said of video that yields no unit.
type told struct {
	losses []string
	spares int
}

func (w *told) heed(c *Config) {
	c.Lost = func(why error) { w.losses = append(w.losses, why.Error()) }
	c.Spare = func() { w.spares++ }
}

// says reports whether the last loss has some words, or if those are empty, whether there was none.
func (w *told) says(words string) bool {
	return words == "" && w.losses == nil || words != "" && w.losses != nil && strings.Contains(w.losses[len(w.losses)-1], words)
}

const hevcKeyframe, hevcPicture = "\x00\x00\x00\x03\x26\x01\x80", "\x00\x00\x00\x03\x02\x01\x80"

func TestEachFormOfEnhancedRTMPIsReadOrCountedAsLost(t *testing.T) {
	const plain, nanos = "\xa3hvc1" + hevcPicture, "\x02\x07\xa1\x20" // half a millisecond
	const ours, theirs = "\x00\x00\x00\x07" + hevcPicture, "\x01\x00\x00\x02no"
	for _, tc := range []struct {
		rule, tag, units, lost string
		later                  time.Duration
		spares                 int
	}{
		{rule: "nanoseconds are added", tag: "\xa7" + nanos + "\x03hvc1" + hevcPicture, units: "0 40 80", later: ms / 2},
		{rule: "a modifier of another kind is passed over", tag: "\xa7\x00x\x57" + nanos + "\x03hvc1" + hevcPicture, units: "0 40 80", later: ms / 2},
		{rule: "however long", tag: "\xa7\xff\x01\x00" + strings.Repeat("x", 257) + "\x53hvc1" + hevcPicture, units: "0 40 80"},
		{rule: "one track", tag: "\xa6\x03hvc1\x00" + hevcPicture, units: "0 40 80"},
		{rule: "in a modifier, with its composition time", tag: "\xa7" + nanos + "\x06\x01hvc1\x00\x00\x00\x05" + hevcPicture, units: "0 45 80", later: ms / 2},
		{rule: "of many tracks, the first", tag: "\xa6\x13hvc1" + theirs + ours, units: "0 40 80", spares: 1},
		{rule: "whatever the others' codecs", tag: "\xa6\x23vvc1" + theirs + "hvc1" + ours, units: "0 40 80", spares: 1},
		{rule: "a command has no picture", tag: "\xd1\x00", units: "0 80"},
		{rule: "an unknown packet", tag: "\xa9hvc1" + hevcPicture, units: "0 !80", lost: "neither FLV nor"},
		{rule: "in a modifier", tag: "\xa7" + nanos + "\x0ahvc1" + hevcPicture, units: "0 !80", lost: "neither FLV nor"},
		{rule: "in FLV's own form", tag: "\x2c\x07\x00\x00\x00" + hevcPicture, units: "0 !80", lost: "neither FLV nor"},
		{rule: "an unknown layout of tracks", tag: "\xa6\x33hvc1" + ours, units: "0 !80", lost: "neither FLV nor"},
		{rule: "a track that is cut short", tag: "\xa6\x13hvc1\x00\x00\x01\x00" + hevcPicture, units: "0 !80", lost: "malformed"},
		{rule: "a modifier that is", tag: "\xa7\x09\x00", units: "0 !80", lost: "malformed"},
		{rule: "a NAL unit that is", tag: "\xa3hvc1\x00\x00\x00\x09\x02\x01\x80", units: "0 !80", lost: "malformed"},
	} {
		s, w := bench(t), new(told)
		w.heed(&s.config)
		v := flvVideo{assembler: s.assembler()}
		for n, tag := range []string{"\x90hvc1" + hevcRecord, "\x93hvc1" + hevcKeyframe, tc.tag, plain} {
			testkit.Must(0, v.take(flvVideoTag, int64(max(0, n-1))*40, []byte(tag)))
		}
		got := waiting(s)
		if outline(got) != tc.units || got[1].DTS%ms != tc.later || !w.says(tc.lost) || w.spares != tc.spares {
			t.Errorf("%s: got %s, %v later, and was told %+v", tc.rule, outline(got), got[1].DTS%ms, w)
		}
	}
}

func TestPicturesOfAnotherTrackAreLostUnlessItRunsBesideTheFirst(t *testing.T) {
	// Each letter is a picture's time: a has one on the first track, b on the second, and + on both.
	for film, lost := range map[string]string{
		"aaaaaaab":                         "some of",
		"aaaaaaaabbbbbbbbbbbbbbbbbbbb":     "at least 20 of",
		"aaaabbbbbbbbbbaaaa":               "at least 10 of",
		"aaabaaabaaabaaabaaabaaa":          "at least 5 of",
		"aaaa+aaaa":                        "",
		"aaaa+aabbaa":                      "at least 2 of",
		"++++++++":                         "",
		"aaaa+aaaaaaaaa+aaaaaaaaa+aaaaaa+": "",
		"++b++++++++bbbb":                  "",
	} {
		s, w := bench(t), new(told)
		w.heed(&s.config)
		v := flvVideo{assembler: s.assembler()}
		testkit.Must(0, v.take(flvVideoTag, 0, []byte("\x90hvc1"+hevcRecord)))
		for n, tracks := range film {
			if tracks != 'b' {
				testkit.Must(0, v.take(flvVideoTag, int64(n)*40, []byte("\x93hvc1"+hevcKeyframe)))
			}
			if tracks != 'a' {
				testkit.Must(0, v.take(flvVideoTag, int64(n)*40, []byte("\x96\x03hvc1\x01"+hevcKeyframe)))
			}
			waiting(s)
		}
		if s.sumUpOmissions(); !w.says(lost) || w.spares != 1 {
			t.Errorf("%s: it was told %+v", film, w)
		}
	}
}

// readAll returns how many units a pipe of such bytes yields, and what it tells.
func readAll(t *testing.T, stream []byte) (units int, w *told) {
	var c Config
	w = new(told)
	w.heed(&c)
	s := testkit.Must(OpenPipe(t.Context(), c, io.NopCloser(bytes.NewReader(stream))))
	for _, err := s.Read(); err == nil; _, err = s.Read() {
		units++
	}
	return units, w
}

func TestVideoInAContainerIsReadOrCountedAsLost(t *testing.T) {
	t.Parallel()
	const film = " -vf loop=-1:10 -frames:v 100 "
	edited := func(ts []byte, edit func(n int, packet []byte)) []byte {
		n := 0
		for ts, at := bytes.Clone(ts), 0; ; at += tsPacket {
			if at == len(ts) {
				return ts
			}
			if p := ts[at : at+tsPacket]; p[1]&0x1f == 1 && p[2] == 0 {
				n += int(p[1] >> 6 & 1)
				edit(n, p)
			}
		}
	}
	ts, flv := encoded(x264+film+"-f mpegts"), encoded(x264+film+"-f flv")
	for _, tc := range []struct {
		rule   string
		stream []byte
		lost   string
		spares int
	}{
		{"a whole stream", ts, "", 0},
		{"one that is joined", ts[len(ts)/tsPacket/3*tsPacket:], "", 0},
		{"a second video", encoded("-map 0 -map 0 " + x264 + film + "-f mpegts"), "", 1},
		{"a codec that passes for private data", encoded("-c:v mjpeg" + film + "-f mpegts"), "at least 100 of the source's packets are video in MPEG-TS", 0},
		{"a PID that no table lists", edited(ts, func(n int, p []byte) { p[2] = byte(n / 51) }), "are video in MPEG-TS", 0},
		{"scrambling", edited(ts, func(n int, p []byte) { p[3] |= byte(n/51) << 7 }), "scrambled", 0},
		{"no parameter sets", encoded(x264 + film + "-bsf:v filter_units=remove_types=7|8 -f mpegts"), "at least 10 of the source's packets came before any parameter sets", 0},
		{"units of no known type", bytes.ReplaceAll(bytes.ReplaceAll(ts, []byte(startCode+"\x41"), []byte(startCode+"\x56")), []byte(startCode+"\x65"), []byte(startCode+"\x56")), "no whole picture", 0},
		{"an encrypted tag", append(bytes.Clone(flv), "\x29\x00\x00\x06\x00\x10\x00\x00\x00\x00\x00\x27\x01abcd\x00\x00\x00\x11"...), "encrypted", 0},
		{"a change to an unknown codec", append(bytes.Clone(flv), "\x09\x00\x00\x06\x00\x10\x00\x00\x00\x00\x00\x91vvc1x\x00\x00\x00\x11"...), "vvc1", 0},
	} {
		if units, w := readAll(t, tc.stream); !w.says(tc.lost) || w.spares != tc.spares || tc.lost == "" && units < 50 {
			t.Errorf("%s: got %d units, and was told %+v", tc.rule, units, w)
		}
	}
}

func TestVideoInRTPIsReadOrCountedAsLost(t *testing.T) {
	const picture, other = "\x41\xc0\x01", video + 1
	for _, tc := range []struct {
		rule   string
		packet func(n int) (kind uint8, payload string)
		lost   string
		spares int
	}{
		{"whole pictures", func(int) (uint8, string) { return video, picture }, "", 0},
		{"another type beside them", func(n int) (uint8, string) { return video + uint8(min(1, n%2+n/20)), picture }, "", 1},
		{"another type in their place", func(n int) (uint8, string) { return min(other, video+uint8(n/20)), picture }, "another RTP payload type", 0},
		{"one interleaved packet", func(n int) (uint8, string) { return video, fmt.Sprintf("%c\xc0\x01", 0x41+n/59*28) }, "packetization-mode", 0},
		{"only the ends of fragments", func(int) (uint8, string) { return video, "\x5c\x41\x01" }, "no whole picture", 0},
	} {
		s, w := bench(t), new(told)
		w.heed(&s.config)
		v := s.newRTPVideo(&format.H264{PayloadTyp: video, SPS: []byte("\x67s"), PPS: []byte("\x68p"), PacketizationMode: 1}, 0)
		for n := range 60 {
			kind, payload := tc.packet(n)
			v.takeFrom(nil, &rtp.Packet{Header: rtp.Header{PayloadType: kind, Marker: true, SequenceNumber: uint16(n), Timestamp: uint32(n) * 3000}, Payload: []byte(payload)})
			waiting(s)
		}
		if !w.says(tc.lost) || w.spares != tc.spares {
			t.Errorf("%s: it was told %+v", tc.rule, w)
		}
	}
}

func TestVideoOnAChannelThatWasNotSetUpIsCountedAsLost(t *testing.T) {
	caller, s := announced(t, soundAndVideo)
	caller.ask("SETUP", "/video", "Transport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n\r\n")
	io.WriteString(caller, frame(4, []byte{0x80, sound, 0, 11, 11: 0})+frame(2, slicePacket(10, 90))+frame(0, slicePacket(11, 180)))
	testkit.Must(s.Read())
	s.omissions.mu.Lock()
	defer s.omissions.mu.Unlock()
	if n := s.omissions.counts[otherChan]; n != 1 {
		t.Errorf("%d are", n)
	}
}
