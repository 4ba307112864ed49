package web_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestThePackageInstallsFromItsTarballTypeChecksAndPlays(t *testing.T) {
	portal := t.TempDir()
	root, err := filepath.Abs("..")
	must(t, err)
	must(t, os.CopyFS(portal, os.DirFS("testdata/consumer")))
	install := exec.Command("bash", "-ec", `
		"$0/scripts/pack-player" .
		echo '{"type": "module"}' >package.json
		npm install --offline --no-audit --no-fund ./steadycast-player-*.tgz
		ln -s "$0/node_modules/@types" node_modules/
		"$0/node_modules/.bin/tsc" --strict --target es2022 --module nodenext --jsx react-jsx --types react portal.ts Camera.tsx
		echo '<!doctype html><script type="importmap">{"imports": {"steadycast-player": "./node_modules/steadycast-player/player.js"}}</script>' >index.html

		# As a bundler does, rename what the page's code names, and leave the workers' code as it is.
		cd node_modules/steadycast-player
		for file in worker.js sentry.js viewer.wasm rest-of-viewer.wasm; do
			mv $file renamed-$file
			sed -i.orig "s|\"./$file\"|\"./renamed-$file\"|" player.js chunk-*.js
		done`, root)
	install.Dir, install.Env = portal, append(os.Environ(), "npm_config_cache="+t.TempDir(), "npm_config_update_notifier=false")
	if out, err := install.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	files := http.FileServer(http.Dir(portal))
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization")+r.Header.Get("Sec-WebSocket-Protocol") != "" {
			t.Errorf("whoever serves the package was sent a token, at %s", r.URL)
		}
		files.ServeHTTP(w, r)
	}))
	t.Cleanup(site.Close)
	r := startRelay(t)
	r.publish("mast")
	b := open(t, site.URL)
	b.run(`import('./portal.js').then(({ run }) => run(%q, %q)).then((wrong) => { globalThis.wrong = wrong; }); 0`, r.url, r.token(token.Everything, time.Hour))
	b.await(`globalThis.wrong && liveHeight()`)
	for _, wrong := range eval[[]string](b, `wrong`) {
		t.Errorf("%s; see npm/player.d.ts and testdata/consumer/portal.ts", wrong)
	}
}
