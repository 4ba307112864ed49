package remux

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

var (
	inputLine = regexp.MustCompile(`Input #0, ([\w-]+)`)
	// videoLine finds the codec's tag, the pixels' layout, and what is said of those.
	videoLine    = regexp.MustCompile(`Stream #0:0.*: Video: .*?(?:/ 0x([[:xdigit:]]+)\))?, (\w+)(?:\((.*?)\))?, \d+x\d+`)
	rotationLine = regexp.MustCompile(`rotation of (-?[\d.]+) degrees`)
	// changedLine is how ffmpeg tells that it has held a timestamp still, in place of letting it go back.
	changedLine = regexp.MustCompile(`Non-monoton.*current: (-?\d+); changing to (-?\d+)`)
)

// measured are the containers that give each packet's length.
var measured = strings.Fields("matroska nut avi flv mov ivf asf ogg yuv4mpegpipe dash video4linux2 lavfi")

// untagged are the layouts that AVI names only by their depth.
var untagged = map[string]string{"bgr24": "BGR\x18", "bgra": "BGRA", "rgb24": "RGB\x18"}

// log is what ffmpeg says that its output has no room for.
type log struct {
	said      container.Format // by the time that described is closed
	described chan struct{}
	changes   chan [2]int64 // of a timestamp, from and to
	ended     chan struct{}
}

// readLog gives the child its last words.
func readLog(stderr io.Reader, child *ffmpeg.Child) *log {
	const mostChanges = 1 << 14 // more packets than a pipe holds
	l := &log{described: make(chan struct{}), changes: make(chan [2]int64, mostChanges), ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		var said container.Format
		var inOutput, described bool
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			line := lines.Text()
			child.Logged(line + "\n")
			l.heedChange(line)
			inOutput = inOutput || strings.Contains(line, "Output #0,")
			if !described && heed(&said, line, inOutput) {
				l.said, described = said, true
				close(l.described)
			}
		}
		io.Copy(io.Discard, stderr) // a line too long must not stall it
	}()
	return l
}

// heed takes a line from before the first packet, and reports whether it is the last of use.
func heed(f *container.Format, line string, inOutput bool) (last bool) {
	if named := inputLine.FindStringSubmatch(line); named != nil {
		f.Container, f.Parsed = named[1], !slices.Contains(measured, named[1])
	}
	if named := rotationLine.FindStringSubmatch(line); named != nil {
		anticlockwise, _ := strconv.ParseFloat(named[1], 64)
		f.Turns = -int(math.Round(anticlockwise/90)) & 3
	}
	if !inOutput || !strings.Contains(line, ": Video: ") {
		return false
	}
	if video := videoLine.FindStringSubmatch(line); video != nil {
		f.Tag, f.Look = untagged[video[2]], lookOf(video[3], f.Turns)
		if tag, _ := strconv.ParseUint(video[1], 16, 32); tag != 0 {
			f.Tag = string(binary.LittleEndian.AppendUint32(nil, uint32(tag)))
		}
	}
	return true
}

// lookOf reads such as "pc, bt709/unknown/unknown, top first".
func lookOf(text string, turns int) container.Look {
	look := container.Look{Turns: turns}
	for said := range strings.SplitSeq(text, ", ") {
		switch matrix, _, _ := strings.Cut(said, "/"); {
		case said == "pc":
			look.FullRange = true
		case strings.HasPrefix(said, "top"):
			look.Fields = "tt"
		case strings.HasPrefix(said, "bottom"):
			look.Fields = "bb"
		case container.IsMatrix(matrix):
			look.Matrix = matrix
		}
	}
	return look
}

func (l *log) heedChange(line string) {
	named := changedLine.FindStringSubmatch(line)
	if named == nil {
		return
	}
	from, _ := strconv.ParseInt(named[1], 10, 64)
	to, _ := strconv.ParseInt(named[2], 10, 64)
	select {
	case l.changes <- [2]int64{from, to}:
	default:
	}
}

// describe adds what the log has said, which was before any packet was written.
func (l *log) describe(f *container.Format) {
	select {
	case <-l.described:
		aspect := f.Aspect
		f.Container, f.Parsed, f.Tag, f.Look = l.said.Container, l.said.Parsed, l.said.Tag, l.said.Look
		f.Aspect = aspect
	case <-time.After(time.Second):
		f.Parsed = true
	}
}

// before returns what a timestamp was before ffmpeg changed it, if it did. One that moves by a tick or less only repeats the last.
func (l *log) before(given int64) int64 {
	const unread = 100 * time.Millisecond // it was logged before its packet was written
	for limit := time.After(unread); ; {
		select {
		case change := <-l.changes:
			if change[1] == given && change[0] < given-1 {
				return change[0]
			} else if change[1] == given {
				return given
			}
		case <-limit:
			return given
		}
	}
}
