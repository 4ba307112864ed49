package bus

import (
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestASubscriptionThatWasDeniedIsMadeAgain(t *testing.T) {
	t.Parallel()
	allowing := func(subjects string) *server.Options {
		return &server.Options{Host: "127.0.0.1", Port: -1, NoSigs: true, Users: []*server.User{{
			Username: "relay", Password: "hush", Permissions: &server.Permissions{Subscribe: &server.SubjectPermission{Allow: []string{subjects}}},
		}}}
	}
	nats := testkit.Must(server.NewServer(allowing(prefix + ">")))
	nats.Start()
	t.Cleanup(nats.Shutdown)
	nats.ReadyForConnections(time.Minute)
	config := Config{URLs: []string{"nats://relay:hush@" + nats.Addr().String()}}
	a, b := join(t, config), join(t, config)
	a.tell(t, "before", b)
	testkit.Must(0, nats.ReloadOptions(allowing("mistyped.>")))
	eventually(t, "it is denied", func() bool { return b.conn.LastError() != nil })
	testkit.Must(0, nats.ReloadOptions(allowing(prefix+">")))
	a.tell(t, "after", b)
}
