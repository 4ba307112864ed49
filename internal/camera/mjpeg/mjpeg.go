// Package mjpeg reads the JPEG pictures that a camera sends one after another by HTTP, as the parts of multipart/x-mixed-replace or bare.
//
// It does not use mime/multipart. That ends a part only when the next begins, which is a picture later, and refuses what many cameras
// send: a boundary other than the one that they declare, none at all, or lines that are no headers. journal/decisions/cameras/reading-mjpeg-in-go.md has more.
package mjpeg

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// Start is how a picture does: its first marker, and the first byte of the next.
	Start = "\xff\xd8\xff"
	// between may come between a picture and the next part, which so many bytes of text show.
	between, telling = " \t\r\n\x00", 6
	// longestLine is kept of what is between pictures.
	longestLine = 1 << 10
	readSize    = 64 << 10
)

var (
	// ErrNotJPEG says that a part has a picture of another kind, or lacks its start. The stream goes on.
	ErrNotJPEG = errors.New("one of its pictures is no JPEG")
	// ErrTooLarge says that a picture is over the reader's limit. The stream goes on.
	ErrTooLarge = errors.New("one of its pictures is too large")
)

// Picture is one, with what its part's headers say.
type Picture struct {
	JPEG []byte
	// Stamp is its X-Timestamp, on a clock that may count from 1970 or from anything else. It is zero if there is none.
	Stamp time.Duration
	// Unmarked says that nothing showed its end until the next part began.
	Unmarked bool
}

// part is what has been read since the last boundary or picture.
type part struct {
	kind    string // Content-Type
	length  int
	stamp   time.Duration
	headed  bool // it has had a header
	inBody  bool // and then an empty line
	hasBody bool // and then something else
}

// other reports whether it says that it is no picture, as sound or a camera's events do.
func (p part) other() bool {
	return p.sound() || slices.ContainsFunc([]string{"text/", "application/json", "application/xml"}, func(kind string) bool { return strings.HasPrefix(p.kind, kind) })
}

// sound reports whether it may begin as a picture does and be none. No text does, whatever a part is called.
func (p part) sound() bool { return strings.HasPrefix(p.kind, "audio/") }

// Reader reads one stream.
type Reader struct {
	from     io.Reader
	most     int
	unread   []byte
	boundary []byte // the first line that began as one does
	part     part
}

// NewReader returns one for pictures of up to so many bytes. It reads no further than it must to find a picture's end.
func NewReader(from io.Reader, most int) *Reader { return &Reader{from: from, most: most} }

// Next returns the next picture. One that the stream's end has cut short is left out.
func (r *Reader) Next() (Picture, error) {
	for {
		if err := r.need(1); err != nil {
			return Picture{}, err
		}
		if r.unread[0] == Start[0] && !r.part.sound() {
			if err := r.need(len(Start)); err != nil {
				return Picture{}, err
			}
			if bytes.HasPrefix(r.unread, []byte(Start)) {
				return r.picture()
			}
		}
		line, err := r.line()
		if err == nil {
			err = r.heed(line)
		}
		if err != nil {
			return Picture{}, err
		}
	}
}

// need returns once so many bytes are unread.
func (r *Reader) need(n int) error {
	for len(r.unread) < n {
		if cap(r.unread)-len(r.unread) < readSize/4 {
			r.unread = slices.Grow(r.unread, readSize)
		}
		got, err := r.from.Read(r.unread[len(r.unread):cap(r.unread)])
		if r.unread = r.unread[:len(r.unread)+got]; err != nil && len(r.unread) < n {
			return err
		}
	}
	return nil
}

func (r *Reader) take(n int) (taken []byte) {
	taken, r.unread = r.unread[:n:n], r.unread[n:]
	return taken
}

// line takes at least one byte, and then those up to a line's end or to what may begin a picture.
func (r *Reader) line() ([]byte, error) {
	for n := 1; ; n++ {
		if r.unread[n-1] == '\n' || n == longestLine {
			return r.take(n), nil
		}
		if err := r.need(n + 1); err != nil {
			return nil, err
		}
		if r.unread[n] == Start[0] {
			return r.take(n), nil
		}
	}
}

// heed takes a line from between pictures.
func (r *Reader) heed(line []byte) error {
	text := strings.Trim(string(line), between)
	name, value, _ := strings.Cut(text, ":")
	name, value = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(value)
	switch {
	case r.isBoundary(text):
		return r.endPart()
	case text == "":
		r.part.inBody = r.part.headed
		return r.passOverSound()
	case name == "content-type" || name == "content-length" || name == "x-timestamp":
		var err error
		if r.part.inBody { // its boundary is not known as one
			err = r.endPart()
		}
		r.part.heed(name, value)
		return err
	}
	r.part.hasBody = r.part.inBody
	return nil
}

func (r *Reader) isBoundary(text string) bool {
	if r.boundary == nil && strings.HasPrefix(text, "--") {
		r.boundary = []byte(text)
	}
	return r.boundary != nil && strings.HasSuffix(text, string(r.boundary))
}

func (r *Reader) endPart() error {
	ended := r.part
	if r.part = (part{}); ended.hasBody && !ended.other() {
		return ErrNotJPEG
	}
	return nil
}

// passOverSound takes the body of such a part, if its length is known, since that may have any bytes.
func (r *Reader) passOverSound() error {
	if !r.part.sound() || r.part.length == 0 || r.part.length > r.most {
		return nil
	}
	if err := r.need(r.part.length); err != nil {
		return err
	}
	r.take(r.part.length)
	return r.endPart()
}

// seconds is X-Timestamp as mjpg-streamer, uStreamer and the ESP32 write it. A number with no fraction may be in any unit.
var seconds = regexp.MustCompile(`^\d{1,10}\.\d{1,9}$`)

func (p *part) heed(name, value string) {
	switch p.headed = true; {
	case name == "content-type":
		p.kind = strings.ToLower(value)
	case name == "content-length":
		length, _ := strconv.Atoi(value)
		p.length = max(length, 0)
	case seconds.MatchString(value):
		p.stamp, _ = time.ParseDuration(value + "s") // or it is too large, and is none
	}
}

// picture takes one that begins the unread bytes.
func (r *Reader) picture() (p Picture, err error) {
	size := r.part.length
	p.Stamp, r.part = r.part.stamp, part{}
	if size < len(Start) || size > r.most {
		size, p.Unmarked, err = r.findEnd(r.most + 1)
	} else {
		size, p.Unmarked, err = r.checkLength(size)
	}
	if err != nil {
		return Picture{}, err
	}
	if p.JPEG = r.take(size); size > r.most {
		return Picture{}, ErrTooLarge
	}
	p.JPEG = bytes.Clone(p.JPEG) // or whoever keeps it would keep all that was read with it
	return p, nil
}

// checkLength returns a picture's size, which is the one that its part states unless the part ends elsewhere.
func (r *Reader) checkLength(stated int) (size int, unmarked bool, err error) {
	size, unmarked, err = r.findEnd(stated)
	if err != nil || unmarked {
		return size, unmarked, err
	}
	if size < stated { // what follows is the next part, or else the picture's own, such as padding
		if err := r.need(min(stated, size+2*telling)); err != nil {
			return 0, false, err
		}
		if beginsPart(r.unread[size:min(stated, len(r.unread))]) {
			return size, true, nil
		}
	}
	if err := r.need(stated); err != nil {
		return 0, false, err
	}
	if rest := bytes.TrimLeft(r.unread[stated:], between); len(rest) > 0 && !beginsPart(rest) { // more of it has come
		return r.findEnd(r.most + 1)
	}
	return stated, false, nil
}

// beginsPart reports whether the bytes after a picture begin with text, as a boundary and headers do.
func beginsPart(rest []byte) bool {
	rest = bytes.TrimLeft(rest, between)
	binary := func(b byte) bool { return b > '~' || b < ' ' && b != '\r' && b != '\n' }
	return len(rest) > 0 && !slices.ContainsFunc(rest[:min(len(rest), telling)], binary)
}

// findEnd follows a picture's markers (ITU-T T.81 §B.1.1), and so passes over any thumbnail within it. It reads no further than a limit, which it then returns.
func (r *Reader) findEnd(limit int) (size int, unmarked bool, err error) {
	const stuffed, temporary, firstRestart, startOfImage, endOfImage, fill = 0x00, 0x01, 0xd0, 0xd8, 0xd9, 0xff
	at := 2
	for at+2 <= limit {
		if err := r.need(at + 2); err != nil {
			return 0, false, err
		}
		if r.unread[at] != fill {
			next := bytes.IndexByte(r.unread[at:], fill)
			if next < 0 {
				next = len(r.unread) - at - 1
			}
			at += next
			continue
		}
		switch marker := r.unread[at+1]; {
		case marker == endOfImage:
			return at + 2, false, nil
		case marker == startOfImage:
			return r.beforeBoundary(at), true, nil
		case marker == fill:
			at++
		case marker == stuffed, marker == temporary, marker >= firstRestart && marker < startOfImage:
			at += 2
		default:
			if at+4 > limit {
				return limit, false, r.need(limit)
			}
			if err := r.need(at + 4); err != nil {
				return 0, false, err
			}
			at += 2 + int(r.unread[at+2])<<8 + int(r.unread[at+3])
		}
	}
	return limit, false, r.need(limit)
}

// beforeBoundary takes where the next picture begins, and returns where the last one's part ends.
func (r *Reader) beforeBoundary(next int) int {
	if at := bytes.LastIndex(r.unread[:next], r.boundary); r.boundary != nil && at > 0 {
		return len(bytes.TrimSuffix(r.unread[:at], []byte("\r\n")))
	}
	return next
}
