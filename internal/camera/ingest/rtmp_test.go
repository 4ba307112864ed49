package ingest

import (
	"bytes"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

const hevcRecord = "\x01\x01\x60\x00\x00\x00\x90\x00\x00\x00\x00\x00\x1e\xf0\x00\xfc\xfd\xf8\xf8\x00\x00\x0f\x03" +
	"\xa0\x00\x01\x00\x03\x40\x01v" + "\xa1\x00\x01\x00\x03\x42\x01s" + "\xa2\x00\x01\x00\x03\x44\x01p"

func TestH265ComesByRTMPInBothItsForms(t *testing.T) {
	const keyframe, later = "\x00\x00\x00\x03\x26\x01\x80", "\x00\x00\x05"
	for rule, tags := range map[string][]string{
		"enhanced":      {"\x90hvc1" + hevcRecord, "\xd4hvc1colours", "\x91hvc1" + later + keyframe},
		"by its number": {"\x1c\x00\x00\x00\x00" + hevcRecord, "\x1c\x01" + later + keyframe},
	} {
		s := bench(t)
		v := flvVideo{assembler: assembler{emit: s.emit}}
		for _, tag := range tags {
			testkit.Must(0, v.take(flvVideoTag, 40, []byte(tag)))
		}
		got, want := waiting(s), annexB([]byte("\x40\x01v"), []byte("\x42\x01s"), []byte("\x44\x01p"), []byte("\x26\x01\x80"))
		if outline(got) != "45" || got[0].Codec != H265 || !got[0].Key || got[0].DTS != 40*ms || !bytes.Equal(got[0].Data, want) {
			t.Errorf("%s: got %+v", rule, got)
		}
	}
}

func TestAServerMayJoinMessagesIntoOne(t *testing.T) {
	tag := func(stamp string) string {
		return "\x09\x00\x00\x05\x00\x00" + stamp + "\x00\x00\x00\x00" + "\x12flv1" + "\x00\x00\x00\x10"
	}
	s := bench(t)
	v := flvVideo{assembler: assembler{emit: s.emit}}
	if err := v.take(flvAggregate, 1000, []byte(tag("\x07")+tag("\x2f"))); err != nil {
		t.Fatal(err)
	}
	if got := outline(waiting(s)); got != "1000 1040" {
		t.Errorf("got %s", got)
	}
}

func TestACodecThatRTMPCannotBringIsNamed(t *testing.T) {
	if err := new(flvVideo).take(flvVideoTag, 0, []byte("\x90vvc1\x01")); err == nil || !strings.Contains(err.Error(), "vvc1") {
		t.Errorf("got %v", err)
	}
}

func TestAnRTMPURLIsCutAsOtherPlayersDo(t *testing.T) {
	for rest, want := range map[string][2]string{
		"/live/key?a=b/c":    {"live", "key?a=b/c"},
		"/live/instance/key": {"live/instance", "key"},
		"/drone":             {"drone", ""},
		"/vod/mp4:a/b.mp4":   {"vod", "mp4:a/b.mp4"},
		"/vod/b.mp4":         {"vod", "mp4:b.mp4"},
		"/live/b.flv":        {"live", "b"},
	} {
		if app, stream := splitRTMP(rest); [2]string{app, stream} != want {
			t.Errorf("%s: got %q and %q", rest, app, stream)
		}
	}
}

func TestAnRTMPHandshakeThatWasHeldUpIsNotTheRoundTripForGood(t *testing.T) {
	const heldUp = 2 * time.Second
	url := "rtmp://" + freeAddress()
	opened := listening(t, url)
	eventually(t, "it listens", func() bool {
		c, err := net.Dial("tcp", strings.TrimPrefix(url, "rtmp://"))
		return err == nil && c.Close() == nil
	})
	sender := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-re -f lavfi -i testsrc2=s=160x96:r=50 "+x264+" -f flv "+url)...)
	testkit.Must(0, sender.Start())
	t.Cleanup(func() { sender.Wait() })
	s := opened()
	for s.Link.Note(func(h *tap.Heard) { h.RoundTrip = heldUp }); s.Link.Heard().RoundTrip == heldUp; {
		if _, err := s.Read(); err != nil {
			t.Fatalf("it was not timed again: %v", err)
		}
	}
}
