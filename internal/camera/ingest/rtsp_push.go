package ingest

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// firstUDPPort is where the search begins for ports to take video at. It is ffmpeg's too, which a firewall may know.
const firstUDPPort, lastUDPPort = 5000, 15000

var errRefused = errors.New("the caller was refused")

// rtspPush is a caller that records (RFC 2326 §10.11). gortsplib's own server is not used, since
// it drops the datagrams of a source to which a NAT or a proxy has given another port or address.
type rtspPush struct {
	stream *Stream
	socket net.Conn
	*conn.Conn
	first     *base.Request // that had the key
	answered  time.Time     // the last request, until it records
	recording bool

	session  description.Session
	chosen   *description.Media
	video    *rtpVideo
	setUp    int // streams
	channels map[int]*description.Media
	direct   atomic.Bool // datagrams come from the caller's own address
	sockets  []net.PacketConn
	reading  sync.WaitGroup // them
}

func (s *Stream) awaitRTSP() (func() error, error) {
	p, err := tap.AwaitCaller(s.life, s.config.URL, s.admitRTSP)
	if err != nil {
		return nil, err
	}
	s.closesWithIt(p.socket)
	return p.serve, nil
}

// admitRTSP reads a caller's requests up to the first that names the source's path.
func (s *Stream) admitRTSP(socket net.Conn) (p *rtspPush, err error) {
	rationed := &io.LimitedReader{R: withCRLF(socket), N: mostUnadmitted}
	p = &rtspPush{stream: s, socket: socket, Conn: conn.NewConn(bufio.NewReader(rationed), readToItsEnd{socket}), channels: map[int]*description.Media{}}
	for err == nil {
		switch p.first, err = p.ReadRequest(); {
		case err != nil:
		case s.config.OpensTo((*url.URL)(p.first.URL)):
			rationed.N = math.MaxInt64
			return p, nil
		case p.first.Method == base.Options:
			err = p.answer(p.first)
		default:
			s.config.Refuse(socket.RemoteAddr(), wrongKey)
			p.WriteResponse(&base.Response{StatusCode: base.StatusForbidden, Header: base.Header{"CSeq": p.first.Header["CSeq"]}})
			err = errRefused
		}
	}
	return nil, err
}

func (p *rtspPush) serve() (err error) {
	defer p.emptySockets()
	for message := any(p.first); err == nil; message, err = p.Read() {
		switch m := message.(type) {
		case *base.Request:
			if !p.answered.IsZero() { // the two ends speak by turns
				p.stream.Link.NoteRoundTrip(time.Since(p.answered))
			}
			if err := p.answer(m); err != nil {
				return err
			}
		case *base.InterleavedFrame:
			if of, setUp := p.channels[m.Channel]; setUp {
				p.video.takeBytes(bytes.Clone(m.Payload), of)
			} else if p.video != nil && p.video.hasType(m.Payload) {
				p.stream.omit(otherChan)
			}
		}
	}
	return err
}

func (p *rtspPush) answer(r *base.Request) (ended error) {
	answer := &base.Response{StatusCode: base.StatusOK, Header: base.Header{"CSeq": r.Header["CSeq"]}}
	switch r.Method {
	case base.Options:
		answer.Header["Public"] = base.HeaderValue{"OPTIONS, ANNOUNCE, SETUP, RECORD, PAUSE, TEARDOWN"}
	case base.Announce:
		if ended = p.announce(r.Body); ended != nil {
			answer.StatusCode = base.StatusUnsupportedMediaType
		}
	case base.Setup:
		answer.StatusCode = p.setup(r, answer.Header)
	case base.Teardown:
		ended = io.EOF
	case base.Describe, base.Play:
		answer.StatusCode, ended = base.StatusMethodNotAllowed, errors.New("the caller wants to play, and not to push")
	}
	if p.setUp > 0 {
		answer.Header["Session"] = base.HeaderValue{"10000001"} // the connection has the only one
	}
	if p.recording = p.recording || r.Method == base.Record; p.recording {
		p.answered = time.Time{}
	} else {
		p.answered = time.Now()
	}
	return cmp.Or(p.WriteResponse(answer), ended)
}

func (p *rtspPush) announce(sdp []byte) (err error) {
	if p.video != nil {
		return errors.New("it has announced itself twice")
	}
	if p.session, err = parseSDP(withoutFaults(sdp)); err != nil {
		return err
	}
	chosen, f, err := videoOf(&p.session)
	if err != nil {
		return err
	}
	p.stream.passOverRest(&p.session, chosen)
	p.chosen, p.video = chosen, p.stream.newRTPVideo(f, reorderedOverTCP)
	p.video.reporting, p.video.media, p.video.klv = true, chosen, klvOf(&p.session, sdp)
	return nil
}

func (p *rtspPush) setup(r *base.Request, answer base.Header) base.StatusCode {
	const mostStreams = 16
	var offers headers.Transports
	if p.video == nil || r.URL == nil || p.setUp == mostStreams || offers.Unmarshal(r.Header["Transport"]) != nil || len(offers) == 0 {
		return base.StatusBadRequest
	}
	of := p.mediaAt(r.URL.String())
	chosen := offers[max(0, slices.IndexFunc(offers, func(t headers.Transport) bool { return t.Protocol == headers.TransportProtocolTCP }))]
	switch {
	case chosen.Protocol == headers.TransportProtocolTCP:
		chosen.InterleavedIDs = cmp.Or(chosen.InterleavedIDs, &[2]int{2 * p.setUp, 2*p.setUp + 1})
		for _, channel := range chosen.InterleavedIDs {
			p.channels[channel] = of
		}
	case p.stream.config.OnlyTCP:
		p.stream.config.Refuse(p.socket.RemoteAddr(), "video over UDP carries no key; have it use TCP, if it does not by itself, or give --open")
		return base.StatusUnsupportedTransport
	default:
		if chosen.ServerPorts = p.listenUDP(of); chosen.ServerPorts == nil {
			return base.StatusUnsupportedTransport
		}
	}
	answer["Transport"] = chosen.Marshal()
	p.setUp++
	return base.StatusOK
}

// mediaAt returns the stream that is being set up at a URL, or nil. One with no control of its own is known by its turn.
func (p *rtspPush) mediaAt(url string) *description.Media {
	for _, m := range []*description.Media{p.chosen, p.video.klv.media} {
		if m != nil && (m.Control == "" && p.setUp == slices.Index(p.session.Medias, m) || m.Control != "" && strings.HasSuffix(url, m.Control)) {
			return m
		}
	}
	return nil
}

// listenUDP takes a port for RTP and the next for RTCP, or returns nil.
func (p *rtspPush) listenUDP(of *description.Media) *[2]int {
	for port := firstUDPPort; port < lastUDPPort; port += 2 {
		packets, err := listenEmptied(p.stream.life, "udp", fmt.Sprint(":", port))
		if err != nil {
			continue
		}
		reports, err := listenEmptied(p.stream.life, "udp", fmt.Sprint(":", port+1))
		if err != nil {
			packets.Close()
			continue
		}
		p.video.mu.Lock()
		p.video.numbers.room = reorderedOverUDP
		p.video.mu.Unlock()
		for _, socket := range []net.PacketConn{packets, reports} {
			p.stream.closesWithIt(socket)
			p.sockets = append(p.sockets, socket)
			p.reading.Go(func() { p.readUDP(socket, of) })
		}
		return &[2]int{port, port + 1}
	}
	return nil
}

// emptySockets returns once the datagrams that have come have been read.
func (p *rtspPush) emptySockets() {
	for _, socket := range p.sockets {
		socket.SetReadDeadline(time.Now())
	}
	p.reading.Wait()
}

// readUDP hears any host until the caller's has been heard, since a proxy or a NAT may give a source two addresses.
func (p *rtspPush) readUDP(socket net.PacketConn, of *description.Media) {
	for buffer := make([]byte, maxDatagram); ; {
		n, from, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		if from.(*net.UDPAddr).IP.Equal(p.socket.RemoteAddr().(*net.TCPAddr).IP) {
			p.direct.Store(true)
		} else if p.direct.Load() {
			continue
		}
		p.video.takeBytes(bytes.Clone(buffer[:n]), of)
	}
}
