package server_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestTheLongestTokenThatIsSignedWorksAndALongerIsToldWhy(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	limit := fmt.Sprint(token.MaxSize, " at most")
	var longest string
	for grant := watching("drone"); ; grant.Watch = append(grant.Watch, fmt.Sprintf("north-sea-mast-%05d", len(grant.Watch))) {
		next, err := f.signer.Sign("ada", grant, time.Now().Add(time.Hour))
		if err != nil {
			if !strings.Contains(err.Error(), limit) || len(grant.Watch) < 650 {
				t.Errorf("with %d patterns: %v", len(grant.Watch), err)
			}
			break
		}
		longest = next
	}
	f.watch(r, "drone", client.WatchConfig{Token: longest}).awaitVideo()

	longer := longest + strings.Repeat("A", 100)
	if said := get[whip.Problem](r.url+"/api/cameras", longer).Error; !strings.Contains(said, limit) {
		t.Errorf("the relay said %q", said)
	}
	_, listing := client.Cameras(t.Context(), r.url, strings.Repeat(longer, 10))
	_, joining := client.Watch(client.WatchConfig{Relays: []string{r.url}, Camera: "drone", Token: longer, OnFrame: func(client.Frame) {}})
	for _, err := range []error{listing, joining} {
		if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), limit) {
			t.Errorf("the client said %v", err)
		}
	}

	strict := client.Network{HTTP: roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.Header.Get("Authorization") == "" {
			return http.DefaultTransport.RoundTrip(r)
		}
		return &http.Response{StatusCode: http.StatusRequestHeaderFieldsTooLarge, Body: http.NoBody}, nil
	})}
	if _, err := strict.Cameras(t.Context(), r.url, longest); !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "too long for the proxy") {
		t.Errorf("behind a proxy with a lower limit, the client said %v", err)
	}
}
