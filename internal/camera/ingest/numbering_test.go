package ingest

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

type numbered struct {
	kind   byte // with the marker
	number uint16
	stamp  uint32
}

const video, videoEnds, private, sound, senderReport = 96, 96 | 0x80, 98, 8, 200

// bench returns a stream with no link, whose units wait to be counted.
func bench(t testing.TB) *Stream {
	s := &Stream{Link: new(tap.Tap), units: make(chan Unit, 1000)}
	s.life, s.end = context.WithCancelCause(t.Context())
	return s
}

// passed returns the numbers that are passed on of the video, counted from 1, and how many losses were found.
func passed(t *testing.T, packets []numbered) (numbers []uint16, losses int) {
	v := bench(t).newRTPVideo(&format.H264{PayloadTyp: video}, reorderedOverTCP)
	v.numbers.pass = func(p *rtp.Packet, lost bool) {
		if numbers = append(numbers, p.SequenceNumber-packets[0].number+1); lost {
			losses++
		}
	}
	for _, p := range packets {
		packet := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{0x80, p.kind}, p.number), p.stamp)
		v.takeBytes(append(packet, 0, 0, 0, 1), map[bool]*description.Media{true: {}}[p.kind == sound]) // which has a channel of its own
	}
	return numbers, losses + len(v.numbers.held) // the last may still wait for the one before it
}

func TestRTPOverTCPSkipsANumberJustWherePacketsAreMissing(t *testing.T) {
	for rule, tc := range map[string]struct {
		sent   []numbered
		want   []uint16
		losses int
	}{
		"a wrap":                       {[]numbered{{video, 65535, 1}, {video, 0, 1}}, []uint16{1, 2}, 0},
		"a gap":                        {[]numbered{{video, 7, 1}, {video, 9, 1}, {video, 10, 1}}, []uint16{1, 3, 4}, 1},
		"a step back":                  {[]numbered{{video, 7, 1}, {video, 4, 2}, {video, 5, 2}}, []uint16{1, 65534, 65535}, 1},
		"two that are swapped":         {[]numbered{{video, 7, 1}, {video, 9, 1}, {video, 8, 1}, {video, 10, 1}}, []uint16{1, 2, 3, 4}, 0},
		"a repeat":                     {[]numbered{{video, 7, 1}, {video, 7, 1}, {video, 8, 1}}, []uint16{1, 2}, 0},
		"other data in the count":      {[]numbered{{video, 7, 1}, {private, 8, 1}, {video, 9, 1}}, []uint16{1, 3}, 0},
		"other data with its own":      {[]numbered{{video, 7, 1}, {private, 500, 1}, {video, 8, 1}, {private, 501, 1}}, []uint16{1, 2}, 0},
		"a report on the same channel": {[]numbered{{video, 7, 1}, {senderReport, 6, 9}, {video, 8, 1}}, []uint16{1, 2}, 0},
	} {
		if got, losses := passed(t, tc.sent); !slices.Equal(got, tc.want) || losses != tc.losses {
			t.Errorf("%s: passed on as %v, with %d losses", rule, got, losses)
		}
	}
}

func TestAServerThatHasNumberedTrulyIsNotForgivenFrequentLosses(t *testing.T) {
	var sent []numbered
	for frame := range uint16(140) {
		if frame < 40 || frame%4 != 0 {
			sent = append(sent, numbered{videoEnds, frame, uint32(frame)})
		}
	}
	if _, losses := passed(t, sent); losses != 25 {
		t.Errorf("%d losses of 25", losses)
	}
}

func TestAPictureThatLostAPacketIsLeftOutAndTheNextSaysSo(t *testing.T) {
	s := bench(t)
	v := s.newRTPVideo(&format.H264{PayloadTyp: video, SPS: []byte("\x67s"), PPS: []byte("\x68p")}, reorderedOverTCP)
	for _, p := range []numbered{{videoEnds, 0, 0}, {video, 1, 90}, {videoEnds, 3, 90}, {videoEnds, 4, 180}, {videoEnds, 5, 270}} {
		v.take(&rtp.Packet{Header: rtp.Header{PayloadType: video, Marker: p.kind == videoEnds, SequenceNumber: p.number, Timestamp: p.stamp}, Payload: []byte("\x41\xc0\x01")}, true)
	}
	if got := outline(waiting(s)); got != "0 !2 3" {
		t.Errorf("passed on as %s", got)
	}
}

func TestDatagramsMayOvertakeEachOther(t *testing.T) {
	var got []string
	n := numbering{room: 3, pass: func(p *rtp.Packet, lost bool) {
		got = append(got, fmt.Sprint(map[bool]string{true: "!"}[lost], p.SequenceNumber))
	}}
	for _, number := range []uint16{1, 4, 3, 5, 2, 3, 7, 8, 9, 10, 6, 11, 13, 14, 15, 12} {
		n.take(&rtp.Packet{Header: rtp.Header{SequenceNumber: number}})
	}
	if got := strings.Join(got, " "); got != "1 2 3 4 5 !7 8 9 10 11 12 13 14 15" {
		t.Errorf("passed on as %s", got)
	}
}

// Each frame is followed by numbers that are left out, and then by some that the sound has.
func TestJustTheNumbersThatNoStreamHadAreLosses(t *testing.T) {
	for rule, tc := range map[string]struct {
		sound  func(frame uint16) (sent, leftOut uint16)
		losses int
	}{
		"its sound is counted with its video": {func(uint16) (uint16, uint16) { return 2, 0 }, 0},
		"and begins late":                     {func(frame uint16) (uint16, uint16) { return min(frame/40, 1), 0 }, 0},
		"or pauses":                           {func(frame uint16) (uint16, uint16) { return 1 - frame/40%2, 0 }, 0},
		"it loses packets from the start":     {func(uint16) (uint16, uint16) { return 0, 1 }, 139},
		"or once, just before its sound":      {func(frame uint16) (uint16, uint16) { return 1, frame % 100 / 99 }, 1},
	} {
		var sent []numbered
		var number uint16
		for frame := range uint16(140) {
			sent = append(sent, numbered{videoEnds, number, uint32(frame)})
			sounds, leftOut := tc.sound(frame)
			for number += 1 + leftOut; sounds > 0; sounds, number = sounds-1, number+1 {
				sent = append(sent, numbered{sound, number, 0})
			}
		}
		if _, losses := passed(t, sent); losses != tc.losses {
			t.Errorf("%s: %d losses were found", rule, losses)
		}
		if _, losses := passed(t, append(sent[:1:1], numbered{video, 1, 1}, numbered{videoEnds, 3, 1})); losses != 1 {
			t.Error("a gap within a frame was forgiven")
		}
	}
}
