package camera

import (
	"bufio"
	"io"
	"regexp"
	"strings"
)

// A decoder's standard error has its warnings, its errors, and each picture's timestamp and size. In one
// pipe a complaint is sure to come before the picture that it is about, and Windows can give a child no other.

const logWarnings = "-nostats -loglevel repeat+level+info" // one complaint is no more than that

var errorLevel = regexp.MustCompile(`\[(error|fatal|panic)\] `)

var otherStream = regexp.MustCompile(`Stream #0:.*: (Audio|Data|Subtitle): |New (audio|data|subtitle) stream `)

// findStamp returns where a picture's timestamp or size begins in a line, or -1. Another thread may have begun a line of the log before it.
func findStamp(line string) int {
	if strings.Contains(line, " pts_time:") {
		return strings.LastIndex(line, "frame:")
	}
	return strings.LastIndex(line, "lavfi.bbox.")
}

// sortStderr passes each line to where it belongs, until ffmpeg has ended.
func (d *decoder) sortStderr(stderr io.Reader, stamps, warnings io.WriteCloser) {
	const longest = 4096
	defer warnings.Close()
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
		if strings.Contains(line, readsNUT) || strings.Contains(line, "Input #0, mov,") { // their clock may be that of MPEG-TS, which has no header
			d.headed.Store(true)
		}
		if d.lossy && strings.Contains(line, readsNUT) {
			d.uncounted.Store(true)
		}
		if strings.Contains(line, readsAVI) {
			d.hidesGaps.Store(true)
		}
		if strings.Contains(line, "Input #0, yuv4mpegpipe,") {
			d.onlyNumbered.Store(true)
		}
		d.source.track.logged(line)
		if io.WriteString(warnings, line); d.complains(line) {
			io.WriteString(stamps, complaint)
		} else if strings.Contains(line, flagging) {
			io.WriteString(stamps, flagging+"\n")
		}
		if otherStream.MatchString(line) {
			d.accompanied.Store(true)
		}
		if strings.Contains(line, "[warning] ") || errorLevel.MatchString(line) {
			d.warnings.Add(1)
		}
		if level := errorLevel.FindString(line); level != "" {
			d.LastWords.Write([]byte(strings.Replace(line, level, "", 1)))
		}
	}
}
