package transport

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

// A viewer who waits for a first picture does not wait for the relay's Finished. It has verified the relay's
// certificate and key share by then, so its activation can follow its own Finished: False Start, of RFC 7918.

func (d *dialler) startsEarly(request session.Request) bool {
	return request.Joins() && !d.config.AsPage
}

// falseStart makes a client's SRTP keys as its last flight is made. Pion's
// exporter works only once the handshake has ended, but its key log has the secret by then.
// It stands between Pion and the pipe, since only the ServerHello has all of the server's random.
type falseStart struct {
	*pipe
	verified func() // called when ExportKeyingMaterial may be

	state                *dtls.State // nil until the server has been verified
	clientRandom, secret []byte
	serverRandom         handshake.Random
}

func (f *falseStart) ReadFrom(b []byte) (int, net.Addr, error) {
	n, from, err := f.pipe.ReadFrom(b)
	if records, _ := recordlayer.UnpackDatagram(b[:n]); len(records) > 0 && f.serverRandom == (handshake.Random{}) {
		var first recordlayer.RecordLayer
		if first.Unmarshal(records[0]) == nil && first.Content.ContentType() == protocol.ContentTypeHandshake {
			if hello, ok := first.Content.(*handshake.Handshake).Message.(*handshake.MessageServerHello); ok {
				f.serverRandom = hello.Random
			}
		}
	}
	return n, from, err
}

func (f *falseStart) options() []dtls.ClientOption {
	return []dtls.ClientOption{dtls.WithKeyLogWriter(f), dtls.WithVerifyConnection(func(state *dtls.State) error {
		if state.RemoteRandomBytes() == f.serverRandom.RandomBytes {
			f.state = state
		}
		return nil
	})}
}

// Write takes the key log's line. Until the server's Finished, nothing shows that a weaker suite was not forced on us (§5.2).
func (f *falseStart) Write(line []byte) (int, error) {
	_, err := fmt.Fscanf(bytes.NewReader(line), "CLIENT_RANDOM %x %x", &f.clientRandom, &f.secret)
	if err == nil && f.state != nil && f.state.CipherSuiteID == dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 {
		f.verified()
	}
	return len(line), nil
}

// ExportKeyingMaterial is that of RFC 5705.
func (f *falseStart) ExportKeyingMaterial(label string, _ []byte, length int) ([]byte, error) {
	serverRandom := f.serverRandom.MarshalFixed()
	return prf.PHash(f.secret, slices.Concat([]byte(label), f.clientRandom, serverRandom[:]), length, sha256.New)
}

// openEarly opens a dialled session whose handshake goes on. It runs off the loop.
func (e *engine) openEarly(p *peer, pipe *pipe, conn *dtls.Conn, start *falseStart) {
	profile, _ := conn.SelectedSRTPProtectionProfile()
	k, err := seal.Export(start, profile, true)
	if err != nil || profile == dtls.SRTP_AES128_CM_HMAC_SHA1_80 {
		return
	}
	e.inbox.put(func(units.Instant) {
		if p.dtls == pipe && p.state == connecting {
			pipe.unfinished, p.Terms.FalseStart = true, true
			p.Terms.Roomy = session.Roomy(time.Duration(p.caller.tlsTook.Load()), p.roundTrip(e.now))
			e.open(p, keys{Keys: k})
		}
	})
}
