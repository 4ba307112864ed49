package control_test

import (
	"encoding/hex"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

var (
	ping = control.Ping{Sent: 1, Epoch: 2, Echo: 3, Lease: 600 * time.Millisecond}
	pong = control.Pong{Sent: 4, Epoch: 2, Echo: 1, Clock: 0xfffffffe, HasClock: true, Layer: media.NoLayer, Why: control.Shared}

	bondedPing = control.Ping{Sent: 1, Epoch: 2, Echo: 3, Lease: 600 * time.Millisecond, Pledge: 400 * time.Millisecond, Wait: time.Millisecond, Bond: 77}
	bondedPong = control.Pong{Sent: 4, CutOff: true, Bond: 77}
)

// The player writes and reads these bytes by hand, and so may any other client.
func TestPingAndPongKeepTheirLayout(t *testing.T) {
	for want, got := range map[string][]byte{
		"81cc0006 00000001 53544459 00000001 00000002 00000003 00000258":          ping.Append(nil),
		"82cc0007 00000001 53544459 00000004 00000002 00000001 fffffffe 01ff0400": pong.Append(nil),

		"81cc0009 00000001 53544459 00000001 00000002 00000003 00000258 00000190 00000001 0000004d": bondedPing.Append(nil),
		"82cc0008 00000001 53544459 00000004 00000000 00000000 00000000 00000001 0000004d":          bondedPong.Append(nil),
	} {
		if hex.EncodeToString(got) != strings.ReplaceAll(want, " ", "") {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	if got, err := control.ParsePing(body(ping.Append(nil))); got != ping {
		t.Errorf("read %+v (%v), want %+v", got, err, ping)
	}
	if got, err := control.ParsePong(body(pong.Append(nil))); got != pong {
		t.Errorf("read %+v (%v), want %+v", got, err, pong)
	}
}

func body(datagram []byte) []byte {
	_, body, _ := control.Parse(datagram)
	return body
}

func TestAJSONMessageOfAnyLengthIsOneWholeRTCPPacket(t *testing.T) {
	for layer := range 4 {
		sent := control.Proof{Layer: []media.Layer{0, -1, 100, -100}[layer], Link: []byte{1, 2}}
		datagram, packets := control.AppendJSON(nil, control.KindProof, sent), 0
		for kind, packet := range wire.Compound(datagram) {
			if packets++; kind != wire.KindApp || len(packet) != len(datagram) {
				t.Errorf("%q holds a packet of kind %d and %d bytes", datagram, kind, len(packet))
			}
		}
		var got control.Proof
		kind, body, _ := control.Parse(datagram)
		if err := json.Unmarshal(body, &got); packets != 1 || kind != control.KindProof || !reflect.DeepEqual(got, sent) {
			t.Errorf("%q: read %+v of kind %d from %d packets (%v)", datagram, got, kind, packets, err)
		}
	}
}

func TestOtherRTCPIsNoControlMessage(t *testing.T) {
	foreign := ping.Append(nil)
	copy(foreign[8:], "ELSE")
	for _, datagram := range [][]byte{nil, foreign, wire.AppendPLI(nil, 0x53544459)} {
		if _, _, ok := control.Parse(datagram); ok {
			t.Errorf("%x was taken for one", datagram)
		}
	}
}

func TestEveryReasonHasWordsOfItsOwn(t *testing.T) {
	seen := map[string]bool{"": true, control.Why(255).String(): true}
	for why := control.Best; why <= control.NoCodec; why++ {
		if seen[why.String()] {
			t.Errorf("reason %d reads %q", why, why)
		}
		seen[why.String()] = true
	}
}

// Whatever is accepted must be safe to use, and mean the same when written again.
func FuzzParse(f *testing.F) {
	f.Add(ping.Append(nil))
	f.Add(pong.Append(nil))
	f.Add(pong.Append(nil)[:27])
	f.Add(control.Pong{Layer: media.MaxLayers}.Append(nil))
	f.Add(control.Pong{Layer: -2}.Append(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if p, err := control.ParsePing(body(datagram)); err == nil {
			if again, _ := control.ParsePing(body(p.Append(nil))); again != p || p.Lease < 0 {
				t.Errorf("%+v came back as %+v", p, again)
			}
		}
		if p, err := control.ParsePong(body(datagram)); err == nil {
			if again, _ := control.ParsePong(body(p.Append(nil))); again != p || p.Layer < media.NoLayer || p.Layer >= media.MaxLayers {
				t.Errorf("%+v came back as %+v", p, again)
			}
		}
	})
}
