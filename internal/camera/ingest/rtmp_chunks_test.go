package ingest

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

func readingChunks(chunks string) rtmpReader {
	return newRTMPReader(strings.NewReader(chunks), func(message.Message) error { return nil })
}

func TestChunksAreJoinedInEveryFormThatSendersUse(t *testing.T) {
	const rest = "\x00\x00\x82\x09\x01\x00\x00\x00" // 130 bytes of video
	const short, long, extended = "\x00\x00\x07" + rest, "\xff\xff\xff" + rest, "\x01\x00\x00\x07"
	head, tail := strings.Repeat("a", 128), "bc"
	for form, c := range map[string]struct {
		chunks string
		stamps []int64
	}{
		"chunk stream 64":       {"\x00\x00" + short + head + "\xc0\x00" + tail, []int64{7}},
		"chunk stream 65599":    {"\x01\xff\xff" + short + head + "\xc1\xff\xff" + tail, []int64{7}},
		"interleaved":           {"\x04" + long + extended + head + "\x00\x04" + short + head + "\xc0\x04" + tail + "\xc4" + extended + tail, []int64{7, 1<<24 + 7}},
		"stamp is not repeated": {"\x04" + long + extended + head + "\xc4" + tail, []int64{1<<24 + 7}},
		"by differences":        {"\x04" + short + head + "\xc4" + tail + "\x84\x00\x00\x02" + head + "\xc4" + tail + "\xc4" + head + "\xc4" + tail, []int64{7, 9, 11}},
	} {
		r := readingChunks(c.chunks)
		for _, stamp := range c.stamps {
			if m, err := r.next(); err != nil || string(m.Body) != head+tail || m.Timestamp.Milliseconds() != stamp {
				t.Errorf("%s: got %v, %v", form, m, err)
			}
		}
	}
}

func TestUnfinishedMessagesAreBounded(t *testing.T) {
	chunks := "\x02\x00\x00\x00\x00\x00\x04\x01\x00\x00\x00\x00" + "\x00\x40\x00\x00" // of 4 MB
	for id := range 5 {
		chunks += string(rune(4+id)) + "\x00\x00\x00\x80\x00\x00\x09\x01\x00\x00\x00" + strings.Repeat("a", 4<<20)
	}
	if err := readingChunks(chunks).readVideo(assembler{}); err == io.EOF || !strings.Contains(err.Error(), "unfinished") {
		t.Errorf("got %v", err)
	}
}

func TestACommandOfNestedObjectsEndsNoProcess(t *testing.T) {
	nested := &rawmessage.Message{Type: uint8(message.TypeCommandAMF0), Body: bytes.Repeat([]byte("\x03\x00\x01a"), 10<<20/4)}
	if command, err := commandOf(nested); command != nil || err != nil {
		t.Errorf("got %v", err)
	}
}
