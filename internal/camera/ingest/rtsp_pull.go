package ingest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/liberrors"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// Moved says that an RTSP server has sent us elsewhere. Whether to go is the caller's to decide.
type Moved struct{ To string }

func (Moved) Error() string { return "it has moved" }

var errNoTCP = errors.New("it sends no video over TCP")

func (s *Stream) openRTSP() (func() error, error) {
	if s.config.Listen {
		return s.awaitRTSP()
	}
	// TCP comes first, since each loss over UDP costs the pictures up to the next keyframe. What TLS protects may not leave it.
	read, err := s.pullRTSP(gortsplib.ProtocolTCP)
	if errors.Is(err, errNoTCP) && !tap.Secure(s.config.URL.Scheme) {
		return s.pullRTSP(gortsplib.ProtocolUDP)
	}
	return read, err
}

// unfit finds what a URL's path or query cannot have as it is.
var unfit = regexp.MustCompile(`%[[:xdigit:]]{2}|[% #]`)

func (s *Stream) pullRTSP(protocol gortsplib.Protocol) (func() error, error) {
	u, err := base.ParseURL(s.config.URL.Scheme + "://host" + unfit.ReplaceAllStringFunc(s.config.Rest, func(found string) string {
		if len(found) > 1 {
			return found
		}
		return url.PathEscape(found)
	}))
	if err != nil {
		return nil, err
	}
	u.Host, u.User = s.config.URL.Host, s.config.Credentials()
	call := &rtspCall{stream: s}
	client := &gortsplib.Client{
		Scheme: u.Scheme, Host: u.Host, Protocol: &protocol, AnyPortEnable: true, UserAgent: "steadycast",
		DialContext: call.dial, DialTLSContext: call.dial, ListenPacket: call.listen, OnRequest: call.ask, OnResponse: call.answered,
		OnTransportSwitch: func(error) {}, OnPacketsLost: func(uint64) {}, OnDecodeError: func(error) {}, // the numbering shows each loss
	}
	call.client = client
	if err := client.Start(); err != nil {
		return nil, err
	}
	context.AfterFunc(s.life, client.Close)
	if err := s.setUp(call, u); err != nil {
		if client.Close(); call.moved != "" {
			return nil, Moved{call.moved}
		}
		return nil, err
	}
	return func() error { // pictures may come before the answer, so they must have a reader by now
		if _, err := client.Play(nil); err != nil {
			return err
		}
		call.playing.Store(true)
		return client.Wait()
	}, nil
}

func (s *Stream) setUp(call *rtspCall, u *base.URL) error {
	client, sockets := call.client, map[*description.Media]*emptiedConn{}
	session, described, err := client.Describe(u)
	if err != nil {
		return err
	}
	chosen, f, err := videoOf(session)
	if err != nil {
		return err
	}
	s.passOverRest(session, chosen)
	if avc, is := f.(*format.H264); is { // cameras leave the mode out and fragment all the same, which the library refuses over UDP
		avc.PacketizationMode = 1
	}
	video, overTCP := s.newRTPVideo(f, reorderedOverTCP), *client.Protocol == gortsplib.ProtocolTCP
	video.reporting, video.media, video.klv = true, chosen, klvOf(session, described.Body)
	for _, m := range session.Medias {
		if !overTCP && m != chosen && m != video.klv.media { // over TCP a server may number all its packets as one, so all are asked for
			continue
		}
		hearUnnamed(m)
		var refusal liberrors.ErrClientBadStatusCode
		switch _, err := client.Setup(session.BaseURL, m, 0, 0); {
		case err == nil && !overTCP:
			sockets[m] = call.sockets[len(call.sockets)-2]
			sockets[m].take = func(packet []byte) { video.takeBytes(packet, m) }
		case err == nil || m != chosen:
		case errors.As(err, &refusal) && refusal.Code == base.StatusUnsupportedTransport && overTCP, errors.As(err, new(liberrors.ErrClientServerRequestedUDP)):
			return fmt.Errorf("%w (%w)", errNoTCP, err)
		default:
			return err
		}
	}
	if !overTCP {
		video.numbers.room = reorderedInAPull
	}
	// The library would keep the datagrams that wait for a lost one, even at the end, and drop large ones. So it only says, by the first, who the sender is.
	client.OnPacketRTPAny(func(m *description.Media, _ format.Format, p *rtp.Packet) {
		if socket := sockets[m]; socket == nil {
			video.takeFrom(m, p)
		} else {
			socket.trustLast()
		}
	})
	client.OnPacketRTCPAny(video.report)
	return nil
}

// hearUnnamed has the library pass on packets of the types of video that a stream's description leaves out.
func hearUnnamed(m *description.Media) {
	const firstDynamic = 96
	for kind := uint8(0); kind < 128 && m.Type == description.MediaTypeVideo; kind++ {
		mayBeVideo := kind >= firstDynamic || staticFormats[kind] != nil
		if mayBeVideo && !slices.ContainsFunc(m.Formats, func(f format.Format) bool { return f.PayloadType() == kind }) {
			m.Formats = append(m.Formats, &format.Generic{PayloadTyp: kind, ClockRat: videoClock})
		}
	}
}

// rtspCall follows a client's requests and their answers.
type rtspCall struct {
	stream  *Stream
	client  *gortsplib.Client
	request *base.Request
	asked   time.Time
	moved   string
	sockets []*emptiedConn // the last two are for RTP and RTCP of the stream that was last set up
	playing atomic.Bool
}

func (c *rtspCall) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	socket, err := c.stream.Link.Dial(ctx, c.stream.config.URL)
	if err != nil {
		return nil, err
	}
	return withCRLF(c.stream.overhear(readToItsEnd{socket})), nil
}

func (c *rtspCall) listen(network, address string) (net.PacketConn, error) {
	socket, err := listenEmptied(c.stream.life, network, address)
	if err != nil {
		return nil, err
	}
	c.sockets = append(c.sockets, socket)
	return socket, nil
}

func (c *rtspCall) ask(r *base.Request) { c.request, c.asked = r, time.Now() }

func (c *rtspCall) answered(r *base.Response) {
	if c.request == nil || c.playing.Load() {
		return
	}
	now, request := time.Now(), c.request
	c.request = nil
	c.stream.Link.NoteRoundTrip(now.Sub(c.asked))
	if says, ok := dateOf(r); ok && now.Sub(c.asked) <= age.DatedWithin { // one that was held up would pass for a clock that is slow
		c.stream.Link.Note(func(h *tap.Heard) { h.Date = tap.Date{Arrived: now, Says: says} })
	}
	switch to, transport := r.Header["Location"], strings.Join(r.Header["Transport"], ""); {
	case r.StatusCode/100 == 3 && len(to) > 0: // the library would follow for ever
		c.moved, r.StatusCode = to[0], base.StatusGone
	case request.Method == base.Play: // the reader decides what a silence means. The library reads this on the goroutine that calls us
		c.client.ReadTimeout = time.Hour
	// It also insists on what some cameras leave out.
	case request.Method == base.Describe:
		r.Header["Content-Type"], r.Body = base.HeaderValue{"application/sdp"}, withoutFaults(r.Body)
	case request.Method == base.Setup && strings.Contains(transport, "/TCP") && !strings.Contains(transport, "interleaved="):
		r.Header["Transport"] = request.Header["Transport"]
	}
}

// dateOf reads HTTP's layout, and the one that live555 has put in most cameras.
func dateOf(r *base.Response) (time.Time, bool) {
	for _, layout := range []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, Jan 2 2006 15:04:05 GMT"} {
		if says, err := time.Parse(layout, strings.Join(r.Header["Date"], "")); err == nil {
			return says, true
		}
	}
	return time.Time{}, false
}
