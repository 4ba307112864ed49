package web_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAChangeOfCameraSaysOnWhichLayerItWillStart(t *testing.T) {
	r := startRelay(t)
	r.publish("mast")
	r.publish("drone")
	b := open(t, r.url+"/healthz")
	b.run(`import('/static/player.js')`)
	b.run(`{
		const { fetch: real } = globalThis;
		globalThis.offers = [];
		globalThis.fetch = (url, how) => {
			if (how?.method === 'POST') offers.push(String(url));
			return real(url, how);
		};
	}`)
	b.run(`document.body.append(Object.assign(document.createElement('steadycast-player'), { camera: 'mast', token: %q, maxLayer: 0 }))`, r.token(token.Everything, time.Hour))
	b.await(`liveHeight() && (players()[0].camera = 'drone')`)
	b.await(`offers.some((url) => url.includes('/whep/drone?') && url.includes('start=0')) && liveHeight()`)
}
