package ingest

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// Call is a source that has called a port which many share, and has named itself. It must be answered or refused.
type Call struct {
	From     net.Addr
	Protocol string // rtmp, rtmps or srt
	// Key is the last part of RTMP's path, or SRT's stream id.
	Key string
	// Unlocks reports whether the caller has that passphrase. It is nil if it has none.
	Unlocks func(passphrase string) bool
	// Refuse hangs up. SRT can also say whether that is for lack of room.
	Refuse func(full bool)
	// These may be set before it is answered, as in Config.
	Telemetry *telemetry.Log
	Lost      func(why error)
	Spare     func()

	answer func(*Stream) (read func() error, err error)
}

// Answer lets the caller send, until ctx ends. Observe is as in Config.
func (c *Call) Answer(ctx context.Context, observe func(Unit)) (*Stream, error) {
	return open(ctx, Config{Observe: observe, Telemetry: c.Telemetry, Lost: c.Lost, Spare: c.Spare}, c.answer)
}

// NamedWithin is how long an RTMP caller has to give a key.
const NamedWithin = 10 * time.Second

// mostUnnamed bounds the RTMP callers that are yet to give a key. A whole fleet calls at once when another gateway dies.
const mostUnnamed = 512

// ServeRTMP gives take each call, one at a time, until ctx ends. With a TLS configuration it takes RTMPS too, on the same port.
func ServeRTMP(ctx context.Context, listener net.Listener, secure *tls.Config, refused func(net.Addr, string), take func(*Call)) {
	context.AfterFunc(ctx, func() { listener.Close() })
	calls := make(chan *Call)
	hear := func(socket net.Conn) (*Call, error) { return hearRTMPCall(socket, secure, refused) }
	go func() {
		for !errors.Is(tap.Accept(ctx, listener, mostUnnamed, hear, calls), net.ErrClosed) {
			time.Sleep(100 * time.Millisecond) // as when there are no more file descriptors
		}
	}()
	for {
		select {
		case call := <-calls:
			take(call)
		case <-ctx.Done():
			return
		}
	}
}

func hearRTMPCall(raw net.Conn, secure *tls.Config, refused func(net.Addr, string)) (_ *Call, err error) {
	const tlsHandshake = 22
	defer Contain(&err)
	raw.SetDeadline(time.Now().Add(NamedWithin))
	call, said := &Call{From: raw.RemoteAddr(), Protocol: "rtmp"}, bufio.NewReaderSize(raw, 16)
	var socket net.Conn = peeked{raw, said}
	if first, _ := said.Peek(1); len(first) == 1 && first[0] == tlsHandshake {
		if secure == nil {
			refused(call.From, "it speaks RTMPS, and there is no --tls-cert or --acme")
			return nil, errRefused
		}
		socket, call.Protocol = tls.Server(socket, secure), "rtmps"
	}
	c, err := hearRTMP(socket)
	if err == errNoPush {
		refused(call.From, err.Error())
	}
	if err != nil {
		return nil, err
	}
	call.Key = path.Base(c.server.URL.Path)
	call.Refuse = func(bool) {
		go func() { // the caller may not be reading
			c.server.RejectAction()
			raw.Close()
		}()
	}
	call.answer = func(s *Stream) (func() error, error) {
		defer raw.SetDeadline(time.Time{})
		return s.answerRTMP(c)
	}
	return call, nil
}

// peeked is a connection whose first bytes have been looked at.
type peeked struct {
	net.Conn
	rest io.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.rest.Read(b) }

// SRTListener is a port for many SRT callers.
type SRTListener struct {
	srt.Listener
	events *srtEvents
	shared srtSockets // nil if it reads its own socket
}

// ListenSRT opens one.
func ListenSRT(address string, refused func(net.Addr, string)) (SRTListener, error) {
	config, events := gatewaySRT(refused)
	listener, err := listenSRT(address, config, events)
	return SRTListener{Listener: listener, events: events}, err
}

// gatewaySRT returns a listener's settings. Its own wish for latency is small, so that each caller's decides.
// One that has none, as ffmpeg comes, gets SRT's usual 120 ms, or no lost packet could be repeated in time.
func gatewaySRT(refused func(net.Addr, string)) (srt.Config, *srtEvents) {
	config := usualSRT()
	config.ReceiverLatency, config.PeerLatency = 20*time.Millisecond, 20*time.Millisecond
	events := newSRTEvents(tap.Access{Refused: refused})
	config.Logger = events
	return config, events
}

// Serve gives take each call, one at a time, until ctx ends or the port fails.
func (l SRTListener) Serve(ctx context.Context, take func(*Call)) error {
	context.AfterFunc(ctx, l.Close)
	if l.shared != nil {
		go l.shared.readPort(ctx)
	}
	for {
		request, err := l.Accept2()
		if err != nil {
			return err
		}
		call := &Call{From: request.RemoteAddr(), Protocol: "srt", Key: request.StreamId()}
		if request.IsEncrypted() {
			call.Unlocks = func(passphrase string) bool { return request.SetPassphrase(passphrase) == nil }
		}
		call.Refuse = func(full bool) {
			request.Reject(map[bool]srt.RejectionReason{true: srt.REJ_BACKLOG, false: srt.REJ_PEER}[full])
		}
		call.answer = func(s *Stream) (func() error, error) {
			if !namesLatency(request) {
				request.SetReceiverLatency(srt.DefaultConfig().ReceiverLatency)
			}
			conn, err := request.Accept()
			if err != nil {
				return nil, err
			}
			read := s.readSRT(conn, l.events)
			if l.shared != nil {
				l.shared.readCall(s.life, conn)
			}
			go s.limitRate(bytesReceived(conn))
			return read, nil
		}
		take(call)
	}
}
