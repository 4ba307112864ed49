package drill

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
)

type sends struct {
	record.Sink
	seen chan record.Send
}

func (s sends) Send(e record.Send) { s.seen <- e }

// tappedBrowser returns a browser's viewer in a drill with one relay, and what is recorded as sent to it.
func tappedBrowser(t *testing.T) (*viewer, chan record.Send) {
	sink := sends{seen: make(chan record.Send, 10)}
	d := &drill{scenario: parse(t, "cameras: [{name: cam}]"), sink: sink, Options: Options{Start: time.Now().Add(-time.Second)}, named: map[string]*node{}}
	d.addRelay(0, "http://relay.example")
	d.setStart()
	return &viewer{drill: d, inspector: new(inspector)}, sink.seen
}

func TestVideoIsSeenInsideAudioOrADataChannel(t *testing.T) {
	v, seen := tappedBrowser(t)
	tap := v.tapSession(httptest.NewRequest("POST", "http://relay.example/whep/cam", nil), "a=rtpmap:96 VP8/90000\r\na=rtpmap:111 opus/48000/2\r\n")
	for _, tc := range []struct {
		what          string
		first, second byte
		size          int
		want          []record.Kind
	}{
		{"plain video", 0x80, 96, 100, []record.Kind{record.Video}},
		{"video in audio", 0x80, 111, 600, []record.Kind{record.Sealed}},
		{"video in audio that is marked as such", 0x80, 0x80 | 111, 100, []record.Kind{record.Video}},
		{"a control message in audio", 0x80, 111, 300, nil},
		{"video in a data channel", 23, 0xfe, 600, []record.Kind{record.Sealed}},
		{"a control message in a data channel", 23, 0xfe, 300, nil},
		{"a handshake", 22, 0xfe, 600, nil},
	} {
		tap(transport.Now(), link.Down, append([]byte{tc.first, tc.second}, make([]byte, tc.size)...))
		if len(seen) != len(tc.want) || len(seen) > 0 && (<-seen).Kind != tc.want[0] {
			t.Fatalf("%s was not recorded as %v", tc.what, tc.want)
		}
	}
}

func TestAWebSocketCrossesTheLinkAndIsSeen(t *testing.T) {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := new(websocket.Upgrader).Upgrade(w, r, nil); err == nil {
			defer conn.Close()
			kind, message, _ := conn.ReadMessage()
			_ = conn.WriteMessage(kind, message)
		}
	}))
	defer relay.Close()
	v, seen := tappedBrowser(t)
	v.relays[0].process.Store(new(process))
	v.relays[0].process.Load().latest.Store(&server.Addrs{HTTP: relay.Listener.Addr().String()})
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err == nil {
		v.network, err = link.NewNetwork()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer v.network.Close()
	const delay = 30 * time.Millisecond
	p := &proxy{drill: v.drill}
	p.serve(listener)
	p.gateway.Store(&link.Gateway{Path: v.network.NewPath(link.NewLink(netem.Spec{Delay: delay}, v.start, 1)), Resolve: v.resolve, WatchUpgrade: v.tapWebSocket})

	dialer := websocket.Dialer{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: listener.Addr().String()})}
	if _, _, err := dialer.Dial(strings.Replace(relay.URL, "http", "ws", 1), nil); err == nil {
		t.Error("the proxy leads to a server that is no relay's name")
	}
	conn, _, err := dialer.Dial("ws://relay.example/", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.WriteMessage(websocket.BinaryMessage, make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := conn.ReadMessage(); err != nil || len(seen) != 1 {
		t.Fatalf("got %v, with %d writes recorded", err, len(seen))
	}
	if e := <-seen; e.Kind != record.Sealed || v.now()-e.At < delay {
		t.Errorf("%+v arrived at %v", e, v.now())
	}
}
