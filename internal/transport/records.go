package transport

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/replaydetector"

	"github.com/steadycast/steadycast/internal/transport/seal"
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
)

// recordLayer carries a DTLS connection on once its handshake is over. It is Pion's cipher
// and replay window without Pion's goroutines: waking those for each of a page's reports
// cost half as much as all its video.
type recordLayer struct {
	cipher  *ciphersuite.GCM
	replays replaydetector.CheckAccepter
	next    uint64 // sequence number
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
	r := &recordLayer{next: firstRecord, replays: replaydetector.New(seal.ReplayWindow, recordlayer.MaxSequenceNumber).(replaydetector.CheckAccepter)}
	if client {
		r.cipher, err = ciphersuite.NewGCM(k.ClientWriteKey, k.ClientWriteIV, k.ServerWriteKey, k.ServerWriteIV)
	} else {
		r.cipher, err = ciphersuite.NewGCM(k.ServerWriteKey, k.ServerWriteIV, k.ClientWriteKey, k.ClientWriteIV)
	}
	return r, err
}

// seal returns the next record.
func (r *recordLayer) seal(content protocol.Content) ([]byte, error) {
	record := recordlayer.RecordLayer{
		Header:  recordlayer.Header{Version: protocol.Version1_2, Epoch: keyedEpoch, SequenceNumber: r.next},
		Content: content,
	}
	r.next++
	plain, err := record.Marshal()
	if err != nil {
		return nil, err
	}
	return r.cipher.Encrypt(&record, plain)
}

// open decrypts data or an alert in buffer, unless it is forged or a replay. The record is left as it is.
func (r *recordLayer) open(buffer, record []byte) (text []byte, ok bool) {
	var header recordlayer.Header
	if !isForChannel(record) || header.Unmarshal(record) != nil || header.Epoch != keyedEpoch {
		return nil, false
	}
	checked := r.replays.CheckSeq(header.SequenceNumber)
	if !checked.Passed() {
		return nil, false
	}
	plain, err := r.cipher.Decrypt(header, append(buffer[:0], record...))
	if err != nil {
		return nil, false
	}
	r.replays.Accept(checked)
	return plain[header.Size():], true
}

// cutRecord returns a datagram's first record, or nil if that is not whole. Unlike Pion's way, it allocates nothing.
func cutRecord(datagram []byte) (record, rest []byte) {
	const header = recordlayer.FixedHeaderSize // which ends in the record's length
	if len(datagram) > header {
		if size := header + int(binary.BigEndian.Uint16(datagram[header-2:])); size <= len(datagram) {
			return datagram[:size], datagram[size:]
		}
	}
	return nil, nil
}

// isForChannel tells data and alerts from the records of a handshake, some of which Pion's cipher lets through unchecked.
func isForChannel(record []byte) bool {
	kind := protocol.ContentType(record[0])
	return kind == protocol.ContentTypeApplicationData || kind == protocol.ContentTypeAlert
}
