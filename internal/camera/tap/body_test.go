package tap

import (
	"io"
	"net"
	"strings"
	"testing"
)

func TestABodyIsReadAsLaxlyAsFFmpegReadsIt(t *testing.T) {
	for _, said := range []string{
		"HTTP/1.1 200 OK\nTransfer-Encoding: chunked\n\n2\nvi\n3\ndeo\n0\n\n",
		"HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5;x\r\nvideo\r\n",
		"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nvideo, and more",
		"HTTP/1.0 200 OK\r\n\r\nvideo",
	} {
		body := new(Tap).KeepBody()
		ffmpeg, far := net.Pipe()
		go io.Copy(io.Discard, far)
		go body.keep(ffmpeg, strings.NewReader(said), far, func() bool { return true })
		if got, _ := io.ReadAll(body); string(got) != "video" {
			t.Errorf("of %q it keeps %q", said, got)
		}
		body.Close()
	}
}
