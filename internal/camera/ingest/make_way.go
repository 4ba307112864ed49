package ingest

import (
	"net"
	"time"
)

// MakeWay tells a source that is called, and sends no video, that it may serve another call instead.
//
// Bare TCP is closed only for sending. A silent source cannot tell that from a hang-up, and what it sends after all is still read.
// One that goes on with other streams may never look, so it is hung up on if the caller insists.
func (s *Stream) MakeWay(insist bool) {
	const lately = 3 * time.Second
	if s.closeWrite == nil || insist && time.Since(s.LastHeard()) < lately {
		s.Close(nil)
	} else {
		_ = s.closeWrite() // its reader is told if it has failed
	}
}

// LastHeard returns when a source that is called last sent anything by TCP, such as sound, a report or an answer to a keepalive.
func (s *Stream) LastHeard() time.Time {
	if at := s.heardAt.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

type overheard struct {
	net.Conn
	stream *Stream
}

func (s *Stream) overhear(c net.Conn) net.Conn { return overheard{c, s} }

func (c overheard) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.stream.heardAt.Store(new(time.Now()))
	}
	return n, err
}
