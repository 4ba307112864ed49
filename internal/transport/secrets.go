package transport

import (
	"bytes"
	"encoding/gob"
	"errors"
	"sync"

	"github.com/pion/dtls/v3"
)

// secrets is what a DTLS connection's keys are made from. Pion gives them out only as a gob.
type secrets struct {
	MasterSecret              []byte
	LocalRandom, RemoteRandom [32]byte
}

// secretsDecoder is kept for the next handshake, since to learn a gob's types costs as much as to check a signature.
type secretsDecoder struct {
	in  bytes.Reader
	gob *gob.Decoder // nil until it has been told the types, which it may be only once
}

var secretsDecoders = sync.Pool{New: func() any { return new(secretsDecoder) }}

func secretsOf(conn *dtls.Conn) (s secrets, err error) {
	state, _ := conn.ConnectionState()
	encoded, err := state.MarshalBinary()
	if err != nil {
		return s, err
	}
	d := secretsDecoders.Get().(*secretsDecoder)
	if d.gob == nil {
		d.gob = gob.NewDecoder(&d.in)
	} else {
		encoded = lastMessage(encoded)
	}
	d.in.Reset(encoded)
	if err = d.gob.Decode(&s); err != nil || len(s.MasterSecret) == 0 {
		return s, errors.Join(errors.New("the master secret cannot be read"), err)
	}
	secretsDecoders.Put(d)
	return s, nil
}

// lastMessage returns a gob's value, without the types that precede it. Each message
// begins with its length: one byte if that is under 128, or else the negated count of the bytes that hold it.
func lastMessage(stream []byte) []byte {
	for {
		header, length := 1, int(stream[0])
		if length >= 128 {
			header, length = 1+256-length, 0
			for _, b := range stream[1:header] {
				length = length<<8 | int(b)
			}
		}
		if header+length >= len(stream) {
			return stream
		}
		stream = stream[header+length:]
	}
}
