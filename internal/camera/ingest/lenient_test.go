package ingest

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
)

func TestADescriptionIsReadThoughItsParameterSetsAreMisspelt(t *testing.T) {
	for sets, kept := range map[string]bool{"Z0LADdoFB+wEQAAAAwBAAAAPA8UKqA,aM4PyA": true, "Z0L*,?": false} {
		session, err := parseSDP(withoutFaults([]byte("v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=x\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\n" +
			"a=fmtp:96 sprop-parameter-sets=" + sets + ";packetization-mode=1\r\n")))
		var f *format.H264
		if err != nil || session.FindFormat(&f) == nil || (f.SPS != nil) != kept {
			t.Errorf("%s: got %+v, %v", sets, f, err)
		}
	}
}

func TestRTSPsLinesMayEndInABareNewline(t *testing.T) {
	const header, rest = "RTSP/1.0 200 OK\ncontent-length: 4\n\n", "v=0\n$\x00\x00\x06RTSP\n\n"
	ours, theirs := net.Pipe()
	mended := strings.ReplaceAll(header, "\n", "\r\n") + rest
	go func() {
		defer theirs.Close()
		io.WriteString(theirs, header+rest+mended)
	}()
	if got, _ := io.ReadAll(withCRLF(ours)); string(got) != mended+mended {
		t.Errorf("got %q", got)
	}
}

func TestAPictureIsIntraOnlyIfAllItsSlicesAre(t *testing.T) {
	const top, intra, predicted = "\x61\xb8", "\x61\x4e", "\x61\x58"
	for second, want := range map[string]bool{intra: true, predicted: false} {
		if got := (&track{codec: H264}).read([]byte(startCode + top + startCode + second)).key; got != want {
			t.Errorf("with %q, it is a keyframe: %v", second, got)
		}
	}
}
