package ingest

import (
	"bufio"
	"encoding/binary"
	"net"
	"regexp"
	"strconv"
	"strings"
)

// crlfConn reads RTSP whose lines may end in LF alone, as RFC 2326 §4 asks, for a library that takes only CRLF.
// Bodies and interleaved packets pass as they are.
type crlfConn struct {
	net.Conn
	from *bufio.Reader

	line     []byte // what is left of one
	inHeader bool
	body     int // the length that the header has given
	raw      int // bytes that are yet to pass
}

func withCRLF(c net.Conn) *crlfConn {
	return &crlfConn{Conn: c, from: bufio.NewReaderSize(c, maxDatagram)}
}

func (c *crlfConn) Read(b []byte) (n int, err error) {
	if len(c.line) == 0 && c.raw == 0 {
		if err := c.advance(); err != nil {
			return 0, err
		}
	}
	if len(c.line) > 0 {
		n = copy(b, c.line)
		c.line = c.line[n:]
		return n, nil
	}
	n, err = c.from.Read(b[:min(len(b), c.raw)])
	c.raw -= n
	return n, err
}

// messageStart is how a response or a request begins.
var messageStart = regexp.MustCompile(`^(RTSP|ANNO|DESC|GET_|OPTI|PAUS|PLAY|RECO|SETU|SET_|TEAR)`)

// advance finds out what comes next.
func (c *crlfConn) advance() error {
	const frameHeader = 4
	if !c.inHeader {
		switch start, err := c.from.Peek(frameHeader); {
		case err != nil:
			return err
		case start[0] == '$':
			c.raw = frameHeader + int(binary.BigEndian.Uint16(start[2:]))
			return nil
		case !messageStart.Match(start): // the library skips stray bytes
			c.raw = 1
			return nil
		}
	}
	line, err := c.from.ReadSlice('\n')
	if err != nil {
		return err
	}
	text := strings.TrimRight(string(line), "\r\n")
	if name, value, _ := strings.Cut(text, ":"); strings.EqualFold(name, "Content-Length") {
		c.body, _ = strconv.Atoi(strings.TrimSpace(value)) // the library refuses one that is no number
	}
	if c.line, c.inHeader = []byte(text+"\r\n"), text != ""; !c.inHeader {
		c.raw, c.body = max(c.body, 0), 0
	}
	return nil
}
