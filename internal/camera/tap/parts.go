package tap

import (
	"bytes"
	"io"
	"strings"
)

// partsWatch passes on what a server says, and notes if that is multipart JPEG whose first part gives no length.
type partsWatch struct {
	io.Reader
	tap   *Tap
	start []byte
	done  bool
}

func (p *partsWatch) Read(b []byte) (int, error) {
	const longest, jpeg = 16 << 10, "\xff\xd8"
	n, err := p.Reader.Read(b)
	if p.done {
		return n, err
	}
	p.start = append(p.start, b[:n]...)
	headers, _, found := bytes.Cut(p.start, []byte(jpeg))
	if head, part, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(string(headers), "\r", "")), "\n\n"); found && strings.Contains(head, "multipart/") {
		p.tap.Note(func(h *Heard) { h.Unsized = !strings.Contains(part, "content-length") })
	}
	if found || len(p.start) > longest {
		p.start, p.done = nil, true
	}
	return n, err
}
