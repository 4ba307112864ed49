package ingest

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"slices"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// UDP, TCP and SRT do not say what they carry, so that is told from their first bytes.

const (
	maxDatagram = 1 << 16
	// sniffedBytes is how much it takes to tell that a stream is neither MPEG-TS nor RTP.
	sniffedBytes = 4 << 10
	// beforeSPS is how many packets of a picture may come before its sequence parameter set, such as a VPS and SEI.
	beforeSPS = 8
)

// staticFormats are the payload types of video that need no SDP (RFC 3551 §6).
var staticFormats = map[uint8]format.Format{26: &format.MJPEG{}, 32: &format.MPEG1Video{}, 33: &format.MPEGTS{}}

// piece is a datagram, or what one read of a connection gave.
type piece struct {
	data    []byte
	lost    bool          // something before it
	arrived time.Time     // at a UDP port
	unread  time.Duration // it had been by then
	came    time.Time     // if it is being read again
}

// pieces returns a link's next, which lasts until it is called again.
type pieces func() (piece, error)

// after returns pieces that begin with some which have been read.
func (next pieces) after(read []piece) pieces {
	return (&rereader{link: next}).unread(read...)
}

func (s *Stream) openTCP() (read func() error, err error) {
	type caller struct {
		net.Conn
		said []piece
	}
	var c caller
	if !s.config.Listen {
		c.Conn, err = s.Link.Dial(s.life, s.config.URL)
	} else if c, err = tap.AwaitCaller(s.life, s.config.URL, func(socket net.Conn) (caller, error) {
		first := make([]byte, 1)
		_, err := io.ReadFull(socket, first)
		return caller{socket, []piece{{data: first}}}, err
	}); err == nil {
		s.Link.TimeCaller(s.life, c.Conn.(*net.TCPConn))
	}
	if err != nil {
		return nil, err
	}
	s.closesWithIt(c)
	s.closeWrite = c.Conn.(*net.TCPConn).CloseWrite
	buffer := make([]byte, maxDatagram)
	next := pieces(func() (piece, error) {
		n, err := c.Read(buffer)
		s.heardAt.Store(new(time.Now()))
		return piece{data: buffer[:n]}, err
	})
	return func() error { return s.readPlain(next.after(c.said), false) }, nil
}

func (s *Stream) readWriter(link *rereader, w *oneWriter, datagrams bool) error {
	const mostPieces = 256
	if s.anyCodec || s.format != nil {
		return s.readOther(link, w, datagrams)
	}
	var read []piece
	var start []byte
	followed := func() pieces {
		if w.link = link.unread(read...); s.udp != nil { // a port tells its senders apart by itself
			return w.link
		}
		return w.next
	}
	other := func() error {
		if next := link.unread(read...); !s.config.AnyFormat {
			return OtherFormat{&pieceReader{next: next}}
		}
		return s.readOther(link, w, datagrams)
	}
	for (len(start) < sniffedBytes || IsFLV(start) && len(start) < 4*sniffedBytes) && len(read) < mostPieces {
		p, err := link.next()
		if err != nil && w.follows && len(start) > 0 {
			return other()
		} else if err != nil {
			return err
		}
		read, start = append(read, piece{data: bytes.Clone(p.data), lost: p.lost, came: cmp.Or(p.came, time.Now())}), append(start, p.data...)
		kind, run := endsInRTP(read)
		switch {
		case datagrams && run >= 3:
			return s.readRTP(link.unread(read...), kind)
		case s.udp == nil && IsFLV(start): // by UDP, nothing would show a loss
			if codec, undecided := CodecAt(start); codec == H264 || codec == H265 {
				return s.readFLV(followed())
			} else if !undecided {
				return other()
			}
		case w.follows && len(start) > 0 && start[0] != syncByte, // this is its first byte, and it may be short
			s.config.AnyFormat && run == 0 && container.BeginsStream(start) && start[0] != syncByte:
			return other()
		case (!datagrams || run == 0) && isMPEGTS(start):
			s.expect(nil, start)
			w.follower.JoinMPEGTS()
			return s.readMPEGTS(followed())
		case datagrams && run > 0 && len(read) < 8: // it may yet prove to be RTP, however large its packets
			start = start[:len(start)-len(p.data)]
		}
	}
	return other()
}

// endsInRTP returns how many of the last datagrams are RTP from one source, and their payload type.
func endsInRTP(read []piece) (kind uint8, run int) {
	var last rtp.Header
	for _, p := range slices.Backward(read) {
		var h rtp.Header
		if _, err := h.Unmarshal(p.data); err != nil || h.Version != 2 || isRTCP(p.data) ||
			run > 0 && (h.SSRC != last.SSRC || h.PayloadType != last.PayloadType || h.SequenceNumber == last.SequenceNumber) {
			break
		}
		last, run = h, run+1
	}
	return last.PayloadType, run
}

func (s *Stream) readMPEGTS(next pieces) error {
	for d := (&demuxer{assembler: s.assembler(), klv: tsKLV{log: s.config.Telemetry}}); ; {
		p, err := next()
		if d.now = cmp.Or(p.arrived, time.Now()); p.lost {
			d.interrupt()
		}
		if err = cmp.Or(d.write(p.data), err); err != nil {
			d.end()
			return err
		}
	}
}

// readRTP reads what has no SDP. A dynamic payload type is known by its first sequence parameter set.
func (s *Stream) readRTP(next pieces, kind uint8) error {
	f := staticFormats[kind]
	var read []piece
	for began := time.Now(); f == nil; {
		p, err := next()
		if err != nil {
			return err
		}
		if time.Since(began) > longestInterval {
			s.omit(unnamedRTP)
		}
		read, f = append(read[max(0, len(read)-beforeSPS):], piece{data: bytes.Clone(p.data)}), formatOf(p.data)
	}
	s.expect(f, nil)
	video, sender := s.newRTPVideo(f, reorderedOverUDP), oneSender{kind: f.PayloadType(), beside: s.passOver}
	for next := next.after(read); ; {
		p, err := next()
		due := sender.rest()
		if err == nil {
			due = sender.take(p)
		}
		for _, p := range due {
			if !p.arrived.IsZero() {
				s.arrived, s.unread = p.arrived, p.unread
			}
			video.takeBytes(p.data, nil)
		}
		if err != nil {
			return err
		}
	}
}

// formatOf returns what a packet proves its stream to be, or nil.
func formatOf(datagram []byte) format.Format {
	var p rtp.Packet
	if isRTCP(datagram) || p.Unmarshal(datagram) != nil || len(p.Payload) == 0 {
		return nil
	}
	if len(p.Payload)%tsPacket == 0 && aligned(p.Payload, len(p.Payload)) {
		return &dynamicTS{kind: p.PayloadType}
	}
	for f, codec := range map[format.Format]Codec{&format.H264{PayloadTyp: p.PayloadType}: H264, &format.H265{PayloadTyp: p.PayloadType}: H265} {
		trial, _ := payloadOf(f)
		units, _ := trial.unpack(&p)
		if slices.ContainsFunc(bytes.Split(units, []byte("\x00"+startCode)), isSPS[codec]) {
			return f
		}
	}
	return nil
}

// dynamicTS is MPEG-TS under another payload type than its own.
type dynamicTS struct {
	format.MPEGTS
	kind uint8
}

func (f *dynamicTS) PayloadType() uint8 { return f.kind }

type pieceReader struct {
	next pieces
	piece
}

func (r *pieceReader) Read(b []byte) (n int, err error) {
	for len(r.data) == 0 && err == nil {
		r.piece, err = r.next()
	}
	n = copy(b, r.data)
	r.data = r.data[n:]
	return n, err
}
