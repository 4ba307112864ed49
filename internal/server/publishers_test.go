package server_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestARankInATokenKeepsTheNameAndAChangeIsLogged(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	start := func(name string, rank uint32) {
		own := testkit.Must(f.signer.Sign(name, token.Grant{Publish: []string{"drone"}, Rank: rank}, time.Now().Add(time.Hour)))
		bareEncoder{offer: "ffmpeg", path: "/whip/drone", payloadType: 106, layers: []int{0}, token: own}.publish(f, r)
	}
	start("spare", 0)
	v := f.watch(r, "drone", client.WatchConfig{})
	v.awaitVideo()
	start("main", 1)
	logged := regexp.MustCompile(`camera=drone from.name=spare .* to.name=main .* to.rank=1`).MatchString
	eventually(t, "the change is logged", func() bool { return logged(f.log.String()) })

	latest := f.signed(r, "drone", 'n')
	eventually(t, "the latest is displaced", func() bool { return latest.Stats().Displaced })
	seen := len(v.got())
	eventually(t, "the video goes on", func() bool { return len(v.got()) > seen+15 })
	if slices.ContainsFunc(v.got(), func(f client.Frame) bool { return f.Codec == client.VP8 }) {
		t.Error("the latest was shown")
	}
}
