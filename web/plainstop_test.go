package web_test

import "testing"

func TestAPlainPlayerKeepsItsLastFrameWhileItDialsAgain(t *testing.T) {
	r := startRelay(t)
	first := r.publish("mast")
	b := openAfter(t, noWebCodecs, r.page("/"))
	b.await(`players()[0]?.state.moving`)
	first.Close()
	b.await(`part('picture').firstChild.srcObject.getTracks()[0].readyState === 'ended'`)
	if !eval[bool](b, `new Promise((painted) => setTimeout(painted, 300)).then(async () => {
		const canvas = new OffscreenCanvas(64, 64).getContext('2d');
		canvas.drawImage(await createImageBitmap(await players()[0].still()), 0, 0, 64, 64);
		return canvas.getImageData(0, 0, 64, 48).data.some((value, i) => i % 4 < 3 && value > 50);
	})`) {
		t.Error("the picture that is saved is black")
	}
	r.publish("mast")
	b.await(`players()[0].state.moving && !part('picture').firstChild.paused`)
}
