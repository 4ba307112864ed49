package control

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPongDescribesItsTimelineInNoMoreBytes(t *testing.T) {
	bare := Pong{HasClock: true}.Append(nil)
	for _, basis := range []media.Basis{media.FromArrival, media.FromCapture, media.FromPlayback} {
		for _, contested := range []bool{false, true} {
			sent := Pong{HasClock: true, Timeline: 0xfffffffd, Basis: basis, Contested: contested}
			if got, err := ParseVideoPong(sent.Append(nil)); err != nil || got != sent || len(sent.Append(nil)) != len(bare) {
				t.Errorf("%+v came as %+v, %v", sent, got, err)
			}
			// Viewers from before there was a basis take any bit of that byte for a clock.
			if sent.HasClock = false; sent.Append(nil)[headerSize+16] != 0 {
				t.Errorf("%+v passes for one with a clock", sent)
			}
		}
	}
}

func TestAPongFromBeforeThereWasABasisProvesNothing(t *testing.T) {
	const old = "\x82\xcc\x00\x07\x00\x00\x00\x01STDY" + "sent" + "\x00\x00\x00\x01" + "echo" + "time" + "\x01\x00\x00\x00"
	if got, err := ParseVideoPong([]byte(old)); err != nil || !got.HasClock || got.Timeline != 0 || got.Basis != media.FromArrival {
		t.Errorf("it came as %+v, %v", got, err)
	}
}

func TestNamesStayText(t *testing.T) {
	read := func(n Names) (Names, error) {
		_, body, _ := Parse(n.Append(nil))
		return ParseNames(body)
	}
	for _, sent := range []Names{{7, "red", ""}, {7, "", "blue"}, {7, "<b>\"Zoë\"\n\x00 ", strings.Repeat("<", media.MaxName)}} {
		if got, err := read(sent); err != nil || got != sent || len(sent.Append(nil))%4 != 0 {
			t.Errorf("%#v came as %#v, %v", sent, got, err)
		}
	}
	if got, _ := read(Names{Publisher: "a" + strings.Repeat("é", 200)}); !utf8.ValidString(got.Publisher) || !strings.HasSuffix(got.Publisher, "é…") {
		t.Errorf("a long name came as %q", got.Publisher)
	}
	if _, err := ParseNames([]byte("\x00\x00\x00\x07\x02\x01ab")); err == nil {
		t.Error("a message that is shorter than its names was read")
	}
}
