package tap

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
)

// admitRTSP reads a caller's requests up to the first that names the source's path. ffmpeg's listener takes any.
// It counts requests, so it is later asked those too that were answered here.
func (c *caller) admitRTSP(access Access) error {
	heard := bufio.NewReader(c.hearing())
	server := conn.NewConn(heard, c.Conn)
	var answered []*base.Request
	c.introduce = func(ffmpeg net.Conn) error {
		client := conn.NewConn(bufio.NewReader(ffmpeg), ffmpeg)
		for _, request := range answered {
			if err := client.WriteRequest(request); err != nil {
				return err
			}
			if _, err := client.ReadResponse(); err != nil {
				return err
			}
		}
		return nil
	}
	for {
		request, err := server.ReadRequest()
		if err != nil || access.opensTo((*url.URL)(request.URL)) {
			return err
		}
		answer := &base.Response{StatusCode: base.StatusForbidden, Header: base.Header{"CSeq": request.Header["CSeq"]}}
		if request.Method != base.Options {
			access.refuse(c.RemoteAddr(), wrongKey)
			server.WriteResponse(answer)
			return errRefused
		}
		answer.StatusCode, answer.Header["Public"] = base.StatusOK, base.HeaderValue{"ANNOUNCE, PAUSE, SETUP, TEARDOWN, RECORD"}
		if err := server.WriteResponse(answer); err != nil {
			return err
		}
		answered = append(answered, request)
		c.said.Next(c.said.Len() - heard.Buffered())
	}
}

// declines reports whether a SETUP is for a transport that is refused. ffmpeg is asked for its OPTIONS instead, to keep its count.
func (r *rtsp) declines(setup *base.Request) bool {
	first, _, _ := strings.Cut(strings.Join(setup.Header["Transport"], ","), ";")
	if !r.access.OnlyTCP || strings.EqualFold(first, "RTP/AVP/TCP") {
		return false
	}
	setup.Method = base.Options
	r.declining.Store(true)
	return true
}

// decline turns ffmpeg's answer to that into the refusal at which a client tries TCP.
func (r *rtsp) decline(said []byte) []byte {
	if !r.declining.Swap(false) {
		return said
	}
	r.access.refuse(&net.IPAddr{IP: r.peer.AsSlice()}, "video over UDP carries no key; have it use TCP, if it does not by itself, or give --open")
	return bytes.Replace(said, []byte("200 OK"), []byte("461 Unsupported Transport"), 1)
}

// usher answers ffmpeg's first call with a redirect to the same port, which tells it the URL's secrets.
func (t *Tap) usher(ffmpeg net.Conn) {
	defer ffmpeg.Close()
	if request, err := conn.NewConn(bufio.NewReader(ffmpeg), ffmpeg).ReadRequest(); err == nil {
		fmt.Fprintf(ffmpeg, "RTSP/1.0 302 Found\r\nCSeq: %s\r\nLocation: rtsp://%s%s%s\r\n\r\n",
			strings.Join(request.Header["CSeq"], ""), t.access.User, t.Inner.Host, t.access.Rest)
	}
}
