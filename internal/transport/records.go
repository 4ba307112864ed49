package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/transport/v5/replaydetector"
)

// recordSuites are those that a recordLayer can carry on. RFC 8827 §6.5 has every browser offer the first.
var recordSuites = []dtls.CipherSuiteID{dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, dtls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}

// A record is a type, a version, an epoch and sequence number, and a length (RFC 6347 §4.1).
// With GCM there follow the second part of the nonce, the text, and a tag (RFC 5288 §3).
const (
	recordHeader        = 13
	saltSize, nonceSize = 4, 12
	textOffset          = recordHeader + nonceSize - saltSize
	recordTag           = 16
	firstEpoch          = 1 << 48
	// firstRecord is far beyond any number that Pion, which may yet repeat its last flight, can reach. So no nonce is used twice.
	firstRecord = firstEpoch | 1<<32
)

// recordLayer encrypts and decrypts a DTLS connection's records once its handshake is over.
// Pion does that on goroutines, and waking them for each of a page's reports cost half as much as all its video.
type recordLayer struct {
	out, in recordKey
	next    uint64 // epoch and sequence number
	replays replaydetector.ReplayDetector
	extra   [recordHeader]byte // scratch
}

type recordKey struct {
	cipher.AEAD
	nonce [nonceSize]byte // begins with the salt
}

// newRecordLayer derives the keys that conn has (RFC 5246 §6.3). Pion gives out their sources only as a gob.
func newRecordLayer(conn *dtls.Conn, client bool) (*recordLayer, error) {
	var secrets struct {
		MasterSecret              []byte
		LocalRandom, RemoteRandom [32]byte
	}
	state, _ := conn.ConnectionState()
	encoded, err := state.MarshalBinary()
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&secrets)
	}
	if err != nil || len(secrets.MasterSecret) == 0 {
		return nil, errors.Join(errors.New("the master secret cannot be read"), err)
	}
	clientRandom, serverRandom := secrets.LocalRandom, secrets.RemoteRandom
	if !client {
		clientRandom, serverRandom = serverRandom, clientRandom
	}
	k, err := prf.GenerateEncryptionKeys(secrets.MasterSecret, clientRandom[:], serverRandom[:], 0, aes.BlockSize, saltSize, sha256.New)
	if err != nil {
		return nil, err
	}
	r := &recordLayer{next: firstRecord, replays: replaydetector.New(replayWindow, firstEpoch-1)}
	err = errors.Join(r.out.set(k.ClientWriteKey, k.ClientWriteIV), r.in.set(k.ServerWriteKey, k.ServerWriteIV))
	if !client {
		r.out, r.in = r.in, r.out
	}
	return r, err
}

func (k *recordKey) set(key, salt []byte) error {
	copy(k.nonce[:], salt)
	block, err := aes.NewCipher(key)
	if err == nil {
		k.AEAD, err = cipher.NewGCM(block)
	}
	return err
}

// seal writes a record over b.
func (r *recordLayer) seal(b []byte, kind protocol.ContentType, text []byte) []byte {
	b = append(b[:0], byte(kind), protocol.Version1_2.Major, protocol.Version1_2.Minor)
	b = binary.BigEndian.AppendUint64(b, r.next)
	b = binary.BigEndian.AppendUint16(b, uint16(textOffset-recordHeader+len(text)+recordTag))
	b = binary.BigEndian.AppendUint64(b, r.next)
	r.next++
	copy(r.out.nonce[saltSize:], b[recordHeader:])
	return r.out.Seal(b, r.out.nonce[:], text, r.additionalData(b, len(text)))
}

// open decrypts a record over b, unless it is forged or a replay.
func (r *recordLayer) open(b, record []byte) (text []byte, ok bool) {
	if len(record) < textOffset+recordTag {
		return nil, false
	}
	accept, fresh := r.replays.Check(binary.BigEndian.Uint64(record[3:]) - firstEpoch)
	if !fresh {
		return nil, false
	}
	copy(r.in.nonce[saltSize:], record[recordHeader:])
	text, err := r.in.Open(b[:0], r.in.nonce[:], record[textOffset:], r.additionalData(record, len(record)-textOffset-recordTag))
	if err != nil {
		return nil, false
	}
	accept()
	return text, true
}

// additionalData returns a record's number, type and version, and its text's length (RFC 5246 §6.2.3.3).
func (r *recordLayer) additionalData(record []byte, size int) []byte {
	return binary.BigEndian.AppendUint16(append(append(r.extra[:0], record[3:11]...), record[:3]...), uint16(size))
}

// cutRecord takes a datagram's first record, or all that is left of it.
func cutRecord(datagram []byte) (record, rest []byte) {
	size := len(datagram)
	if size >= recordHeader {
		size = min(size, recordHeader+int(binary.BigEndian.Uint16(datagram[recordHeader-2:])))
	}
	return datagram[:size], datagram[size:]
}
