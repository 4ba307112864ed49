package bus

import (
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestOnlyWhatTheClusterHasSignedIsHeard(t *testing.T) {
	external := testkit.Must(server.NewServer(&server.Options{Host: "127.0.0.1", Port: -1, NoSigs: true}))
	external.Start()
	defer external.Shutdown()
	external.ReadyForConnections(time.Minute)
	heard := make(chan string, queued)
	c := Config{URLs: []string{external.ClientURL()}, Key: []byte("ours"), Log: quiet}
	c.Heard = func(subject string, message []byte) bool { heard <- subject + " " + string(message); return true }
	listener, peer := testkit.Must(Connect(c)), testkit.Must(Connect(c))
	defer listener.Close()
	defer peer.Close()
	listener.Subscribe("load")
	eventually(t, "a peer is heard", func() bool { peer.Publish("load", []byte("peer")); return len(heard) > 0 })

	other := testkit.Must(nats.Connect(external.ClientURL()))
	defer other.Close()
	send := func(key signer, signedSubject, signedData, data string) {
		m := &nats.Msg{Subject: prefix + signedSubject, Data: []byte(signedData)}
		key.sign(m)
		m.Subject, m.Data = prefix+"load", []byte(data)
		other.PublishMsg(m)
	}
	send(nil, "load", "unsigned", "unsigned")
	send(signer("theirs"), "load", "foreign", "foreign")
	send(c.Key, "load", "peer", "altered")
	send(c.Key, "claim", "moved", "moved")
	send(c.Key, "load", "last", "last")
	for got := <-heard; got != "load last"; got = <-heard {
		if got != "load peer" {
			t.Errorf("heard %q", got)
		}
	}
}
