package web_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestADenialAndANewTokenLeaveThePictureInPlace(t *testing.T) {
	for name, script := range map[string]string{"full": "", "plain": noWebCodecs} {
		t.Run(name, func(t *testing.T) {
			r, _ := startRelayWith(t, token.NewSigner(), "--state-dir", t.TempDir())
			r.publish("mast")
			b := openAfter(t, script, r.url+"/healthz")
			first := r.token(token.Everything, time.Hour)
			b.run(`import('/static/player.js')`)
			b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, maxLayer: 0 }))`, first)
			b.await(`players()[0].state.moving`)
			b.run(`globalThis.picture = part('picture').firstChild; players()[0].token = %q`, r.token(token.Everything, -time.Hour))
			must(t, exec.Command(filepath.Join(binaries, "steadycast"), "token", "revoke", first, "--relay", r.url, "--token", first).Run())
			const kept = `players()[0].state.shown && part('picture').firstChild === picture`
			if b.await(`players()[0].state.denied`); !eval[bool](b, kept) {
				t.Error("the denial took the picture away")
			}
			b.await(`!players()[0].state.moving`)
			b.run(`players()[0].token = %q`, r.token(token.Everything, 2*time.Hour))
			if b.await(`players()[0].state.moving && !players()[0].state.denied`); !eval[bool](b, kept) {
				t.Error("the new token took the picture away")
			}
		})
	}
}
