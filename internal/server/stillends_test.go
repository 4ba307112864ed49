package server_test

import (
	"bytes"
	"context"
	"image"
	"image/jpeg"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// noUploads is a proxy with a small limit on bodies.
type noUploads struct{ http.RoundTripper }

func (n noUploads) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		return &http.Response{StatusCode: http.StatusRequestEntityTooLarge, Body: http.NoBody}, nil
	}
	return n.RoundTripper.RoundTrip(r)
}

func TestAStillThatAProxyRefusesSaysSo(t *testing.T) {
	f := newFirm(t)
	r := f.cluster()[0]
	f.Cleanup(testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything), Network: client.Network{HTTP: noUploads{new(http.Transport)}},
		Still: func(_ context.Context, request client.StillRequest) (client.Still, error) {
			var file bytes.Buffer
			err := jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 64, 36)), nil)
			return client.Still{Captured: request.Captured, JPEG: file.Bytes()}, err
		},
	})).Close)
	_, path := f.frameOf(r)
	if got := call("GET", r.url+path, f.token(watchingBack("drone")), ""); got.StatusCode != http.StatusBadGateway || !strings.Contains(got.body, "too large") {
		t.Errorf("%s: %s", got.Status, got.body)
	}
}

func TestCloseWaitsForAStillThatIsBeingMade(t *testing.T) {
	f := newFirm(t)
	r := f.cluster()[0]
	making, outlived := make(chan *client.Publisher), make(chan bool, 1)
	p := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{
		Relays: []string{r.url}, Camera: "drone", Token: f.token(token.Everything),
		Still: func(ctx context.Context, _ client.StillRequest) (client.Still, error) {
			closed := (<-making).Done()
			<-ctx.Done()
			select {
			case <-closed:
				outlived <- true
			case <-time.After(500 * time.Millisecond): // the rest of its work
				outlived <- false
			}
			return client.Still{}, ctx.Err()
		},
	}))
	f.Cleanup(p.Close)
	_, path := f.frameOf(r)
	go http.DefaultClient.Do(testkit.Must(http.NewRequestWithContext(t.Context(), "GET", r.url+path+"&token="+f.token(watchingBack("drone")), nil)))
	making <- p
	if p.Close(); <-outlived {
		t.Error("Still ran after Close had returned")
	}
}
