package web_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
)

// The phone's sensor sees a white square in its top left corner, and its frames say how the phone is held.
const phone = `;
	globalThis.film = async (url, token, mimeType) => {
		const canvas = new OffscreenCanvas(320, 180), pen = canvas.getContext('2d');
		const track = new MediaStreamTrackGenerator({ kind: 'video' }), writer = track.writable.getWriter();
		setInterval(() => {
			pen.fillStyle = 'hsl(' + 360 * Math.random() + ' 20% 20%)';
			pen.fillRect(0, 0, 320, 180);
			pen.fillStyle = '#fff';
			pen.fillRect(0, 0, 60, 60);
			writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000, rotation }));
		}, 50);
		const connection = new RTCPeerConnection(), transceiver = connection.addTransceiver(track, { direction: 'sendonly' });
		transceiver.setCodecPreferences(RTCRtpReceiver.getCapabilities('video').codecs.filter((codec) => [mimeType, 'video/rtx'].includes(codec.mimeType)));
		await transceiver.sender.setParameters({ ...transceiver.sender.getParameters(), degradationPreference: 'maintain-resolution' });
		await offer(connection, url, token);
		globalThis.publisher = connection;
	};
	// By how many degrees clockwise a picture of that size has been turned, or NaN. A still has a caption below it.
	globalThis.turnOf = (image, { width, height }) => {
		if (!width) return NaN;
		const pen = new OffscreenCanvas(width, height).getContext('2d');
		pen.drawImage(image, 0, 0);
		const corners = [[9, 9], [width - 9, 9], [width - 9, height - 9], [9, height - 9]];
		const white = corners.flatMap(([x, y], i) => (pen.getImageData(x, y, 1, 1).data[1] > 200 ? [90 * i] : []));
		return white.length === 1 && (white[0] % 180 > 0) === (height > width) ? white[0] : NaN;
	};
	globalThis.shownTurn = async () => {
		const image = await createImageBitmap(await players()[0].still());
		return turnOf(image, { width: image.width, height: players()[0].state.height });
	};
	globalThis.stockTurn = (video = document.querySelector('video')) => turnOf(video, { width: video.videoWidth, height: video.videoHeight });
	globalThis.sharpTurn = async () => {
		const sharp = await players()[0].sharpStill({ best: true });
		return turnOf(await createImageBitmap(sharp.file), sharp);
	};`

func TestAPhoneThatIsTurnedIsShownUpright(t *testing.T) {
	t.Setenv("STEADYCAST_PLAIN_HTTP", "true")
	for _, tc := range []struct{ codec, script string }{{"video/VP8", ""}, {"video/H264", noWebRTC}} {
		t.Run(tc.codec, func(t *testing.T) {
			first, second := startPair(t)
			bearer := first.token(token.Everything, time.Hour)
			source := openAfter(t, phone, first.url+"/healthz")
			source.run(`globalThis.rotation = 270; film('/whip/phone', %q, %q)`, bearer, tc.codec)
			b := openAfter(t, tc.script+phone, first.page("/"))
			b.await(`movingHeight()`)
			// A stock player is served by the relay that it asks, so this one's video is pulled.
			source.await(fmt.Sprintf(`fetch('%s/api/cameras?token=%s').then((answer) => answer.json()).then(({ cameras }) => cameras.length)`, second.url, bearer))
			source.run(`watch('%s/whep/phone', %q)`, second.url, bearer)

			for _, rotation := range []int{270, 180, 0, 90} {
				source.run(`rotation = %d`, rotation)
				b.await(fmt.Sprintf(`shownTurn().then((turn) => turn === %d)`, rotation))
				source.await(fmt.Sprintf(`stockTurn() === %d`, rotation))
			}
			b.await(`sharpTurn().then((turn) => turn === 90)`)
			b.run(`new Promise((resolve, _, left = 5) => players()[0].addEventListener('frame', () => --left || resolve()))`)
			if got := eval[int](b, `players()[0].step(-2).then(() => turnOf(part('past'), part('past')))`); got != 90 {
				t.Errorf("a frame that is looked at again is turned by %d degrees, want 90", got)
			}
		})
	}
}
