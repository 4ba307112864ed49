package transport

import (
	"crypto/sha256"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

// A viewer who waits for a first picture does not wait for the relay's Finished. It has verified the relay's
// certificate and key share by then, so its activation can follow its own Finished: False Start, of RFC 7918.

func (d *dialler) startsEarly(request session.Request) bool {
	return request.Joins() && !d.config.AsPage
}

// falseStart opens a dialled session as its last flight is made. It runs off the loop.
func (e *engine) falseStart(p *peer, pipe *pipe, conn *dtls.Conn, state *dtls.State) {
	if state.CipherSuiteID != dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 { // §5: nothing yet shows that a weaker one was not forced on us
		return
	}
	profile, _ := conn.SelectedSRTPProtectionProfile()
	s, err := secretsIn(state)
	if err != nil || profile == dtls.SRTP_AES128_CM_HMAC_SHA1_80 {
		return
	}
	k, err := seal.Export(clientExporter(s), profile, true)
	if err != nil {
		return
	}
	e.inbox.put(func(units.Instant) {
		if p.dtls == pipe && p.state == connecting {
			pipe.unfinished, p.Terms.FalseStart = true, true
			e.open(p, keys{Keys: k})
		}
	})
}

// clientExporter is the exporter of RFC 5705, which Pion withholds until the handshake has ended.
type clientExporter secrets

func (s clientExporter) ExportKeyingMaterial(label string, _ []byte, length int) ([]byte, error) {
	return prf.PHash(s.MasterSecret, slices.Concat([]byte(label), s.LocalRandom[:], s.RemoteRandom[:]), length, sha256.New)
}
