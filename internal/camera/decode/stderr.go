package decode

import (
	"bufio"
	"io"
	"strings"
)

// A decoder's standard error has its warnings, its errors, and each picture's timestamp and size. In one
// pipe a complaint is sure to come before the picture that it is about, and Windows can give a child no other.

// findStamp returns where a picture's timestamp or size begins in a line, or -1. Another thread may have begun a line of the log before it.
func findStamp(line string) int {
	if strings.Contains(line, " pts_time:") {
		return strings.LastIndex(line, "frame:")
	}
	return strings.LastIndex(line, "lavfi.bbox.")
}

// sortStderr passes each line to where it belongs, until ffmpeg has ended.
func (d *Decoder) sortStderr(stderr io.Reader, stamps io.WriteCloser) {
	const longest = 4096
	defer close(d.logged)
	defer stamps.Close()
	var begun string
	for lines := bufio.NewReaderSize(stderr, longest); ; {
		read, err := lines.ReadSlice('\n')
		if len(read) == 0 && err != nil {
			return
		}
		line := string(read)
		if at := findStamp(line); at >= 0 {
			begun += line[:min(at, longest-len(begun))]
			io.WriteString(stamps, line[at:])
			continue
		}
		line, begun = begun+line, ""
		if strings.Contains(line, " drawbox=") { // the filter that finds the size logs it too
			continue
		}
		if d.complains(line) {
			io.WriteString(stamps, complaint)
		} else if strings.Contains(line, flagging) {
			io.WriteString(stamps, flagging+"\n")
		}
		d.Logged(line)
	}
}
