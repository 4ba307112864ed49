package camera

import (
	"bufio"
	"io"
	"strings"
)

// watchWarnings says, once ffmpeg has ended, whether its probe waited in vain for sound, or a second video, that the stream names.
func watchWarnings(warnings io.Reader) <-chan bool {
	verdict := make(chan bool, 1)
	go func() {
		mute, videos := false, 0
		for lines := bufio.NewScanner(warnings); lines.Scan(); {
			_, stream, _ := strings.Cut(lines.Text(), "Could not find codec parameters for stream")
			if strings.Contains(stream, "(Video:") {
				videos++
			}
			mute = mute || strings.Contains(stream, "(Audio:") || videos > 1
		}
		io.Copy(io.Discard, warnings) // a line too long must not stall it
		verdict <- mute
		close(verdict)
	}()
	return verdict
}
