package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
)

// publishWithBasis publishes the camera "drone" with a token in somebody's name.
func (f *firm) publishWithBasis(r relay, holder string, basis client.Basis) *client.Publisher {
	signed := testkit.Must(f.signer.Sign(holder, token.Everything, time.Now().Add(time.Hour)))
	p := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Token: signed, Basis: basis}))
	f.Cleanup(p.Close)
	return p
}

func (f *firm) awaitDescribed(want media.Description) {
	f.Helper()
	for _, r := range f.relays {
		eventually(f.T, "both lists describe "+want.Publisher+"'s video", func() bool {
			listed, seen := get[struct{ Cameras []media.Description }](r.url+"/api/cameras", f.token(watching("*"))).Cameras, f.overview(r).Cameras
			return slices.Equal(listed, []media.Description{want}) && len(seen) == 1 && seen[0].Description == want
		})
	}
}

func TestEveryRelayListsACamerasBasisAndPublishersWithOrWithoutNATS(t *testing.T) {
	f := newFirm(t)
	stopNATS := f.threeOnNATS(server.Config{})
	f.publishWithBasis(f.relays[0], "lens", "")
	f.awaitDescribed(media.Description{Basis: media.FromCapture, Publisher: "lens"})
	later := f.publishWithBasis(f.relays[1], "file", client.Recorded)
	f.awaitDescribed(media.Description{Basis: media.FromPlayback, Publisher: "file", Contested: true, Rival: "lens"})
	stopNATS()
	later.Close()
	f.awaitDescribed(media.Description{Basis: media.FromCapture, Publisher: "lens"})
}

func TestAFrameHasACaptureTimeOnlyIfThatIsProved(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	v := f.watch(r, "drone", client.WatchConfig{})
	for i, basis := range []client.Basis{client.Capture, client.Arrival, client.Recorded} {
		f.publishWithBasis(r, string(basis), basis)
		v.await("video from "+string(basis), func(frame client.Frame) bool { return frame.Publisher == string(basis) })
		eventually(t, "the viewer and the metrics say so", func() bool {
			metrics := call("GET", "http://"+r.Addrs().Admin+"/metrics", "", "").body
			return strings.Contains(metrics, `cameras_by_basis{basis="`+string(basis)+`"} 1`) &&
				strings.Contains(metrics, "\nsteadycast_contested_cameras 1") == (i > 0) && v.Stats().Contested == (i > 0)
		})
	}
	for _, frame := range v.got() {
		if string(frame.Basis) != frame.Publisher || frame.Run == 0 || frame.Reached.IsZero() || frame.Captured.IsZero() == (frame.Basis == client.Capture) {
			t.Fatalf("a frame from %q has basis %q, was captured at %v, and reached us at %v", frame.Publisher, frame.Basis, frame.Captured, frame.Reached)
		}
	}
	if _, err := client.Publish(client.PublishConfig{Relays: []string{r.url}, Camera: "drone", Layers: 1, Basis: "live"}); err == nil {
		t.Error("a basis that does not exist was taken")
	}
}
