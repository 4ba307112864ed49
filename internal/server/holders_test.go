package server_test

import (
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestATokenWithNoLimitKeepsNoOtherOffARelayThatItHasFilled(t *testing.T) {
	f := newFirm(t)
	r := f.whenReady(f.start(server.Config{Capacity: 2}))
	f.publish(r, "drone", footage.Pipeline())
	office := f.token(token.Grant{Watch: []string{"*"}})
	for _, c := range []client.WatchConfig{{Token: office}, {Token: office, Carrier: client.WebSocket}, {}} {
		v := f.watch(r, "drone", c)
		eventually(t, "a picture", func() bool { return len(v.got()) > 0 })
	}
}
