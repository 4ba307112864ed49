package transport

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"github.com/steadycast/steadycast/internal/transport/seal"
	"github.com/steadycast/steadycast/internal/transport/seal/gcm"
)

// recordSuites are those that a recordLayer can carry on. RFC 8827 §6.5 has every browser offer the first.
var recordSuites = []dtls.CipherSuiteID{dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}

const (
	keySize, saltSize = 16, 4 // of those suites (RFC 5288 §3)
	// keyedEpoch is the one that the handshake ends in. WebRTC never renegotiates.
	keyedEpoch = 1
	// firstRecord is far beyond any number that Pion's connection, which may yet repeat
	// its last flight, can reach. So no nonce is used twice.
	firstRecord = 1 << 32
	// A record's header is its type, the version, the epoch and number, and its length. Part of the nonce follows.
	recordHeader, numberAt, explicitNonce = recordlayer.FixedHeaderSize, 3, 8
)

// recordLayer carries a DTLS connection on once its handshake is over, without Pion's
// goroutines: waking those for each of a page's reports cost half as much as all its video.
type recordLayer struct {
	next       uint64 // sequence number
	associated [recordHeader]byte
	replays    seal.Window
	in, out    gcm.Key
}

// newRecordLayer derives the keys that conn has (RFC 5246 §6.3).
func newRecordLayer(conn *dtls.Conn, client bool) (*recordLayer, error) {
	secrets, err := secretsOf(conn)
	if err != nil {
		return nil, err
	}
	clientRandom, serverRandom := secrets.LocalRandom, secrets.RemoteRandom
	if !client {
		clientRandom, serverRandom = serverRandom, clientRandom
	}
	k, err := prf.GenerateEncryptionKeys(secrets.MasterSecret, clientRandom[:], serverRandom[:], 0, keySize, saltSize, sha256.New)
	if err != nil {
		return nil, err
	}
	clients, clientErr := gcm.New(k.ClientWriteKey, k.ClientWriteIV)
	servers, serverErr := gcm.New(k.ServerWriteKey, k.ServerWriteIV)
	r := &recordLayer{next: firstRecord, in: clients, out: servers}
	if client {
		r.in, r.out = servers, clients
	}
	return r, errors.Join(clientErr, serverErr)
}

// seal appends the next record to b (RFC 6347 §4.1).
func (r *recordLayer) seal(b []byte, kind protocol.ContentType, text []byte) []byte {
	number, size := keyedEpoch<<48|r.next, explicitNonce+len(text)+gcm.TagSize
	r.next++
	b = slices.Grow(b, recordHeader+size)
	record := append(b[len(b):], byte(kind), protocol.Version1_2.Major, protocol.Version1_2.Minor)
	record = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(record, number), uint16(size))
	record = append(binary.BigEndian.AppendUint64(record, number), text...)
	r.out.Seal(gcm.IV{Low: number}, record[recordHeader+explicitNonce:], r.associate(record, len(text)))
	return b[:len(b)+recordHeader+size]
}

// open decrypts data or an alert into buffer, unless it is forged or a replay. The record is left as it is.
func (r *recordLayer) open(buffer, record []byte) (text []byte, ok bool) {
	size := len(record) - recordHeader - explicitNonce - gcm.TagSize
	if size < 0 || !isForChannel(record) {
		return nil, false
	}
	number := binary.BigEndian.Uint64(record[numberAt:])
	if number>>48 != keyedEpoch || !r.replays.Fresh(number) {
		return nil, false
	}
	iv := gcm.IV{Low: binary.BigEndian.Uint64(record[recordHeader:])}
	if text, ok = r.in.Open(buffer, iv, record[recordHeader+explicitNonce:], r.associate(record, size)); ok {
		r.replays.Add(number)
	}
	return text, ok
}

// associate returns what is authenticated beside a record's text of that size (RFC 5246 §6.2.3.3).
func (r *recordLayer) associate(record []byte, size int) []byte {
	b := append(r.associated[:0], record[numberAt:][:8]...)
	return binary.BigEndian.AppendUint16(append(b, record[:numberAt]...), uint16(size))
}

// cutRecord returns a datagram's first record, or nil if that is not whole.
func cutRecord(datagram []byte) (record, rest []byte) {
	if len(datagram) > recordHeader {
		if size := recordHeader + int(binary.BigEndian.Uint16(datagram[recordHeader-2:])); size <= len(datagram) {
			return datagram[:size], datagram[size:]
		}
	}
	return nil, nil
}

// isForChannel tells data and alerts from the records of a handshake.
func isForChannel(record []byte) bool {
	kind := protocol.ContentType(record[0])
	return kind == protocol.ContentTypeApplicationData || kind == protocol.ContentTypeAlert
}
