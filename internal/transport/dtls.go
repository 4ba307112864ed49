package transport

import (
	"context"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/logging"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/fragment"
	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

// flightInterval is how soon a DTLS flight is repeated. RFC 6347's second,
// doubling, would let two losses spend all the time that a join may take.
const flightInterval = 120 * time.Millisecond

// keys is what a handshake makes.
type keys struct {
	seal.Keys
	records *recordLayer // nil unless the session has a channel
}

type certificate struct {
	tls.Certificate
	fingerprint jsep.Fingerprint
}

// identity is this process's certificate. It vouches for nothing by itself:
// signalling says which certificate to expect.
var identity = sync.OnceValue(func() certificate {
	c, err := selfsign.GenerateSelfSigned()
	if err != nil {
		panic("transport: " + err.Error()) // only if the system has no randomness
	}
	return certificate{c, jsep.FingerprintOf(crypto.SHA256, c.Certificate[0])}
})

// silent keeps Pion from logging what any stranger can cause.
var silent = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

func (e *engine) receiveDTLS(from link.Route, path *path, data []byte, arrived units.Instant) {
	if path == nil {
		e.receiveStrayRecord(from, data, arrived)
		return
	}
	p := path.peer
	if p.path == nil {
		e.choose(path) // the far end had our check, and its answer was lost or overtaken
	}
	path.credit += amplification * len(data)
	if p.state == connecting {
		e.challenge(path)
	}
	switch {
	case p.channel != nil:
		if data = e.receiveRecords(path, data, arrived); len(data) == 0 || p.dtls == nil {
			return
		}
	case p.wantsChannel && protocol.ContentType(data[0]) == protocol.ContentTypeApplicationData:
		e.keepEarly(p, from, data, arrived)
		return
	}
	if p.state == open && !p.dtls.unfinished {
		if data = encryptedRecords(data); len(data) == 0 {
			e.count.Drop(Forged, 1)
			return
		}
	}
	p.rouseDTLS()
	if !p.dtls.feed(data) {
		e.count.Drop(Overflow, 1)
	}
}

// encryptedRecords leaves out a datagram's records that anyone can forge, and
// that could otherwise end an open session with an alert: those of epoch 0, and
// ChangeCipherSpec, which Pion takes as plain text in any epoch.
func encryptedRecords(data []byte) []byte {
	records, _ := recordlayer.UnpackDatagram(data)
	return slices.Concat(slices.DeleteFunc(records, func(record []byte) bool {
		var header recordlayer.Header
		return header.Unmarshal(record) != nil || header.Epoch == 0 || header.ContentType == protocol.ContentTypeChangeCipherSpec
	})...)
}

func (e *engine) startDTLS(p *peer) {
	p.dtls = e.newPipe(p)
	interval, doubles := flightInterval, false
	if c := p.caller; c != nil {
		interval, doubles = c.lag.Spacing(interval), c.lag.Doubles()
	} else { // it has a seat, and so goes before those who are still asking for one
		p.dtls.handshake = e.config.Handshakes.Begin(link.TimeOf(p.began).Add(-handshakeTimeout))
		e.server.Checked(e.now, p.id)
	}
	e.attend(p, func(pipe *pipe) session.Refusal {
		conn, k, err := e.handshake(p, pipe, interval, doubles)
		if pipe.handshake.End(); err != nil {
			pipe.Close()
			return session.Refusal{Reason: session.Unreachable, Detail: "the DTLS handshake failed: " + err.Error()}
		}
		e.inbox.put(func(units.Instant) {
			pipe.unfinished = false
			e.open(p, k)
		})
		return e.converse(p, pipe, conn)
	})
}

func (e *engine) newPipe(p *peer) *pipe {
	return newPipe(func(data []byte) {
		if !e.inbox.offer(func(units.Instant) { e.writeDTLS(p, data) }) {
			e.count.Drop(Overflow, 1)
		}
	})
}

// writeDTLS sends on the session's paths, or on all that a dialler is still checking.
func (e *engine) writeDTLS(p *peer, data []byte) {
	if p.dtls == nil {
		return // a WebSocket has overtaken the handshake
	}
	if p.greeted == 0 {
		p.greeted = e.now
	}
	if p.path != nil && p.several == nil {
		e.write(p.path, data)
		return
	}
	for _, path := range p.paths {
		if p.path == nil || path == p.path || p.several.uses(path.Route) {
			e.write(path, data)
		}
	}
}

// attend runs DTLS on p's pipe, off the loop. The session ends when that does, unless it has only dozed off.
func (e *engine) attend(p *peer, run func(*pipe) session.Refusal) {
	pipe := p.dtls
	e.background.Go(func() {
		why := panicked
		if !e.config.Guard.Try(p.id, func() { why = run(pipe) }) {
			pipe.Close()
			close(pipe.state)
		}
		e.inbox.put(func(units.Instant) {
			if p.dtls == pipe {
				e.end(p, why)
			}
		})
		<-pipe.closed // so that the goodbye is in the inbox, ahead of the release
		e.inbox.put(func(units.Instant) {
			if p.dtls == pipe {
				e.release(p)
			}
		})
	})
}

// converse is DTLS after its handshake. It repeats its last flight if asked, and hears or says goodbye.
func (e *engine) converse(p *peer, pipe *pipe, conn *dtls.Conn) session.Refusal {
	stop := context.AfterFunc(p.ctx, func() { conn.Close() })
	readToEnd(conn)
	stop()
	conn.Close()
	state, _ := conn.ConnectionState() // there is one, after a handshake
	pipe.state <- &state               // in case it is only dozing
	return session.Refusal{Reason: session.Ended, Detail: "closed by the far end"}
}

func (e *engine) handshake(p *peer, pipe *pipe, interval time.Duration, doubles bool) (conn *dtls.Conn, k keys, err error) {
	profiles := []dtls.SRTPProtectionProfile{dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AEAD_AES_256_GCM}
	if !p.Tunnel.Agreed { // Chromium, as the server, would choose this, which costs far more
		profiles = append(profiles, dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	}
	options := []dtls.Option{
		dtls.WithCertificates(identity().Certificate),
		dtls.WithInsecureSkipVerify(true), // no authority signs these; the fingerprint is checked instead
		dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
			if len(chain) == 0 || !p.Remote.Fingerprint.Matches(chain[0]) {
				return errors.New("the certificate is not the one in the SDP's a=fingerprint")
			}
			return nil
		}),
		dtls.WithSRTPProtectionProfiles(profiles...),
		dtls.WithFlightInterval(interval),
		dtls.WithDisableRetransmitBackoff(!doubles),
		dtls.WithLoggerFactory(silent),
	}
	if p.wantsChannel {
		options = append(options, dtls.WithCipherSuites(recordSuites...))
	}
	if p.fragments != nil { // no datagram is split before the session is open
		options = append(options, dtls.WithMTU(fragment.SafeSize-recordHeaders))
	}
	// Every WebRTC peer has P-256 (RFC 8827 §6.5). Offered X25519, a browser would choose that, which in Go costs three times as much.
	asClient := []dtls.ClientOption{dtls.WithEllipticCurves(elliptic.P256, elliptic.P384)}
	var clientEnd net.PacketConn = pipe
	if p.caller != nil && e.dialler.startsEarly(p.caller.request) {
		start := &falseStart{pipe: pipe}
		start.verified = func() { e.openEarly(p, pipe, conn, start) }
		clientEnd, asClient = start, append(asClient, start.options()...)
	}
	// A cookie would cost a round trip to do what a path's proof does.
	asServer := []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true)}
	for _, option := range options {
		asClient, asServer = append(asClient, option), append(asServer, option)
	}
	if p.Active {
		conn, err = dtls.ClientWithOptions(clientEnd, pipe.LocalAddr(), asClient...)
	} else {
		conn, err = dtls.ServerWithOptions(pipe, pipe.LocalAddr(), asServer...)
	}
	if err != nil {
		return nil, k, err
	}
	if err = conn.HandshakeContext(p.ctx); err == nil {
		k.Keys, err = seal.Derive(conn, p.Active)
	}
	if err == nil && p.wantsChannel {
		k.records, err = newRecordLayer(conn, p.Active)
	}
	if err != nil {
		conn.Close()
	}
	return conn, k, err
}

// readToEnd reads until either end closes the connection, past the errors that one bad record causes.
func readToEnd(conn *dtls.Conn) {
	for {
		_, err := conn.Read(nil)
		var timeout net.Error
		if errors.Is(err, io.EOF) || errors.Is(err, dtls.ErrConnClosed) || errors.As(err, &timeout) && timeout.Timeout() {
			return
		}
	}
}
