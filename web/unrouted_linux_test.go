package web_test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/browser"
)

// Firefox then gathers no candidate, and says that its connection has failed before any relay has answered.
func TestFirefoxWithNoDefaultRouteHasAPictureByWebSocket(t *testing.T) {
	if err := browser.Installed("firefox"); err != nil {
		t.Skip(err)
	}
	if t.Setenv(builtIn, binaries); !testkit.Isolated(t) {
		return
	}
	must(t, exec.Command("ip", "link", "set", "lo", "up").Run())
	r := startRelay(t)
	r.publish("mast")
	firefox := testkit.Must(browser.Launch(t.Context(), browser.Options{Brand: "firefox", DefaultRouteOnly: true}))
	defer firefox.Close()
	must(t, firefox.Go(r.page("/")))
	testkit.Poll{Every: 100 * time.Millisecond, Patience: patience}.Until(t, "it has a picture", func() bool {
		moving, _ := firefox.Eval(t.Context(), `Boolean(document.querySelector('steadycast-player')?.state.moving)`)
		return moving == true
	})
}
