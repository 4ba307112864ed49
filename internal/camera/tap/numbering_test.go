package tap

import (
	"encoding/binary"
	"slices"
	"testing"
)

type numbered struct {
	kind   byte // with the marker
	number uint16
	stamp  uint32
}

const video, videoEnds, private, sound, senderReport = 96, 96 | 0x80, 98, 8, 200

// passed returns the numbers that ffmpeg gets of the video, counted from 1, and how many losses were found.
func passed(n numbering, packets []numbered) (numbers []uint16, losses int) {
	for _, p := range packets {
		packet := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{0x80, p.kind}, p.number), p.stamp)
		if p.kind == sound { // on a channel of its own
			n.account(packet)
			continue
		}
		pass, lost := n.take(packet)
		if pass && p.kind&0x7f == video {
			numbers = append(numbers, binary.BigEndian.Uint16(packet[2:])-packets[0].number+1)
		}
		if lost {
			losses++
		}
	}
	return numbers, losses
}

func TestRTPOverTCPSkipsANumberJustWherePacketsAreMissing(t *testing.T) {
	for rule, tc := range map[string]struct {
		sent   []numbered
		want   []uint16
		losses int
	}{
		"a wrap":                       {[]numbered{{video, 65535, 1}, {video, 0, 1}}, []uint16{1, 2}, 0},
		"a gap":                        {[]numbered{{video, 7, 1}, {video, 9, 1}, {video, 10, 1}}, []uint16{1, 3, 4}, 1},
		"a step back":                  {[]numbered{{video, 7, 1}, {video, 4, 2}, {video, 5, 2}}, []uint16{1, 3, 4}, 1},
		"two that are swapped":         {[]numbered{{video, 7, 1}, {video, 9, 1}, {video, 8, 1}, {video, 10, 1}}, []uint16{1, 3, 2, 4}, 1},
		"a repeat":                     {[]numbered{{video, 7, 1}, {video, 7, 1}, {video, 8, 1}}, []uint16{1, 2}, 0},
		"other data in the count":      {[]numbered{{video, 7, 1}, {private, 8, 1}, {video, 9, 1}}, []uint16{1, 2}, 0},
		"other data with its own":      {[]numbered{{video, 7, 1}, {private, 500, 1}, {video, 8, 1}, {private, 501, 1}}, []uint16{1, 2}, 0},
		"a report on the same channel": {[]numbered{{video, 7, 1}, {senderReport, 6, 9}, {video, 8, 1}}, []uint16{1, 2}, 0},
	} {
		if got, losses := passed(numbering{}, tc.sent); !slices.Equal(got, tc.want) || losses != tc.losses {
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
	if _, losses := passed(numbering{}, sent); losses != 25 {
		t.Errorf("%d losses of 25", losses)
	}
}

func TestALossInAPushedStreamLeavesAGapInItsTimestamps(t *testing.T) {
	sent := []numbered{{video, 1, 1}, {videoEnds, 3, 1}, {videoEnds, 4, 2}, {videoEnds, 5, 3}}
	if got, _ := passed(numbering{pushed: true}, sent); !slices.Equal(got, []uint16{1, 5}) {
		t.Errorf("passed on as %v", got)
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
		if _, losses := passed(numbering{}, sent); losses != tc.losses {
			t.Errorf("%s: %d losses were found", rule, losses)
		}
		if _, losses := passed(numbering{}, append(sent[:1:1], numbered{video, 1, 1}, numbered{videoEnds, 3, 1})); losses != 1 {
			t.Error("a gap within a frame was forgiven")
		}
	}
}
