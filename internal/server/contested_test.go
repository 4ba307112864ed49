package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// contest is what is said of a second publisher.
type contest struct {
	Contested bool
	Unknown   bool `json:"contested_unknown"`
}

// awaitContest waits until both of a relay's lists, and some viewers, say that of a camera.
func awaitContest(t *testing.T, r relay, bearer, camera string, want contest, viewers ...*viewer) {
	t.Helper()
	type listed struct {
		Name string
		contest
	}
	for _, path := range []string{"/api/cameras", "/api/cluster"} {
		eventually(t, fmt.Sprintf("%s says %+v of %s", path, want, camera), func() bool {
			return slices.Contains(get[struct{ Cameras []listed }](r.url+path, bearer).Cameras, listed{camera, want})
		})
	}
	for _, v := range viewers {
		eventually(t, fmt.Sprintf("a viewer is told %+v", want), func() bool {
			stats := v.Stats()
			return contest{stats.Contested, stats.ContestedUnknown} == want
		})
	}
}

func TestWhileAMemberIsSilentItIsNotKnownWhetherANameIsContested(t *testing.T) {
	f := newFirm(t)
	f.threeOnNATS(server.Config{})
	bearer, r := f.token(token.Everything), f.relays[0]
	f.publishWithBasis(r, "lens", "")
	v := f.watch(r, "drone", client.WatchConfig{})
	v.awaitVideo()
	awaitContest(t, r, bearer, "drone", contest{}, v)
	f.relays[2].Close()
	awaitContest(t, r, bearer, "drone", contest{Unknown: true}, v)
	f.publishWithBasis(f.relays[1], "file", "")
	awaitContest(t, r, bearer, "drone", contest{Contested: true}, v)
}

func TestAnEdgesOutrankedCameraIsContestedOnBothSidesOrSaidToBeUnknown(t *testing.T) {
	for _, lost := range []string{"the edge", "the cluster"} {
		t.Run(lost, func(t *testing.T) {
			f := newFirm(t)
			shore, ashore := f.shore(), f.token(token.Everything)
			main := testkit.Must(f.signer.Sign("main", token.Grant{Publish: []string{"mast"}, Rank: 5}, time.Now().Add(time.Hour)))
			defer testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{shore.url}, Camera: "mast", Token: main})).Close()
			f.publish(shore, "quay", footage.Pipeline())
			f.awaitListed(shore, "mast")
			ship := f.edge(token.Grant{Edge: "ship", Watch: []string{"*"}, Publish: []string{"mast"}}, shore.url, 1)
			aboard := ship.token(token.Grant{Watch: []string{"*"}, Operate: true, At: "ship"})
			awaitContest(t, shore, ashore, "mast", contest{})
			ship.publish("mast")
			awaitContest(t, shore, ashore, "mast", contest{Contested: true})
			awaitContest(t, ship.relays[0], aboard, "mast", contest{Contested: true})
			if lost == "the edge" {
				ship.relays[0].Close()
				awaitContest(t, shore, ashore, "mast", contest{Unknown: true})
				awaitContest(t, shore, ashore, "quay", contest{})
			} else {
				ship.publish("hold")
				awaitContest(t, ship.relays[0], aboard, "hold", contest{})
				shore.Close()
				awaitContest(t, ship.relays[0], aboard, "mast", contest{Unknown: true})
			}
		})
	}
}
