package server_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/gateways"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func report(r relay, bearer, text string) int {
	return call("GET", r.url+revocation.Path+"?"+url.Values{"kind": {"stream_key"}, gateways.Parameter: {text}}.Encode(), bearer, "").StatusCode
}

func TestAnyRelayListsEachGatewayOnceByItsLastReport(t *testing.T) {
	f := newFirm(t)
	relays := f.cluster()
	publisher := func(holder string, life time.Duration) string {
		return testkit.Must(f.signer.Sign(holder, token.Grant{Publish: []string{"*"}}, time.Now().Add(life)))
	}
	own := publisher("gateway", time.Hour)
	report(relays[0], f.token(watching("*")), `{"name": "by a viewer"}`)
	for bearer, text := range map[string]string{publisher("old", -time.Hour): `{"name": "by an expired token"}`, own: `{"name": 7}`} {
		if status := report(relays[0], bearer, text); status != http.StatusOK {
			t.Errorf("%s costs a gateway its revocations: %d", text, status)
		}
	}
	report(relays[0], own, `{"name": "north", "zone": "eu/b", "state": "ready", "room": 3}`)
	report(relays[2], publisher("drone", time.Hour), `{"name": "north", "zone": "eu/a", "state": "stopped"}`)
	eventually(t, "both are listed", func() bool { return len(f.overview(relays[1]).Gateways) == 2 })
	report(relays[1], own, `{"name": "north", "zone": "eu/b", "state": "draining", "room": 2.5}`)
	for _, r := range relays {
		eventually(t, "the newest report stands, and another token's does not replace it", func() bool {
			said := ""
			for _, g := range f.overview(r).Gateways {
				said += fmt.Sprintln(g.Name, g.Holder, g.Zone, g.State == gateways.Stopped, g.Room)
			}
			return said == "north drone eu/a true 0\nnorth gateway eu/b false 2.5\n"
		})
	}
}

func TestAPublisherWithNoNameCannotSpeakForAGatewayWithNone(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	unnamed := func(cameras ...string) string {
		return testkit.Must(f.signer.Sign("", token.Grant{Publish: cameras}, time.Now().Add(time.Hour)))
	}
	report(r, unnamed("a-*", "b-*"), `{"name": "north", "room": 1}`)
	report(r, unnamed("b-*", "a-*"), `{"name": "north", "room": 2}`)
	report(r, unnamed("a-1"), `{"name": "north", "room": 4}`)
	eventually(t, "only the renewed token has replaced the first report", func() bool {
		all := f.overview(r).Gateways
		return len(all) == 2 && all[0].Room+all[1].Room == 6
	})
}

func TestATokenThatReportsManyGatewaysHidesNoOther(t *testing.T) {
	f := newFirm(t)
	r, many := f.lone(), testkit.Must(f.signer.Sign("many", token.Everything, time.Now().Add(time.Hour)))
	for n := range 1030 {
		report(r, many, fmt.Sprintf(`{"name": "%d"}`, n))
	}
	report(r, f.token(token.Everything), `{"name": "other"}`)
	eventually(t, "the other is listed", func() bool { all := f.overview(r).Gateways; return len(all) == 1025 && all[1024].Name == "other" })
}
