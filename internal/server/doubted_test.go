package server_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestViewersAreToldThatDoubtedPicturesAreWithheld(t *testing.T) {
	f := newFirm(t)
	relays, clip := f.cluster(), footage.Pipeline()
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: []string{relays[0].url}, Camera: "drone", Token: f.token(token.Grant{Publish: []string{"drone"}}), Codec: clip.Codec, Layers: 1,
	}))
	t.Cleanup(publisher.Close)
	var whole atomic.Bool
	repeat(t, footage.FrameInterval, func(time.Time) { publisher.Explain(client.SourceDelay{Doubted: !whole.Load()}) })
	eventually(t, "a relay for the publisher", func() bool { return publisher.Stats().Relay != "" })
	home, other := around(relays, publisher.Stats().Relay)
	near, far := f.watch(home, "drone", client.WatchConfig{}), f.watch(other, "drone", client.WatchConfig{})
	const words = "not known to be whole"
	eventually(t, "the reason, on both relays", func() bool {
		return strings.Contains(near.Stats().Why, words) && strings.Contains(far.Stats().Why, words)
	})
	whole.Store(true)
	eventually(t, "the end of that reason", func() bool {
		return !strings.Contains(near.Stats().Why, words) && !strings.Contains(far.Stats().Why, words)
	})
}
