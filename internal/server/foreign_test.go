package server_test

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

var mayPublish = token.Grant{Publish: []string{"*"}}

// gstreamer publishes a pipeline as the camera "gst", and waits until it is listed.
func (f *firm) gstreamer(r relay, pipeline string) *os.Process {
	const python = "/usr/bin/python3" // the one that has Debian's bindings
	if exec.Command(python, "-c", "import gi; gi.require_version('GstWebRTC', '1.0')").Run() != nil {
		f.Skip("GStreamer's Python bindings are missing; on Debian, make tools installs them")
	}
	gstreamer := exec.CommandContext(f.Context(), python, "testdata/gstreamer.py", r.url+"/whip/gst?token="+f.token(mayPublish), pipeline)
	gstreamer.Stderr = f.Output()
	if err := gstreamer.Start(); err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { gstreamer.Wait() })
	f.awaitListed(r, "gst")
	return gstreamer.Process
}

func TestGStreamerPublishes(t *testing.T) {
	const (
		video = "videotestsrc is-live=true pattern=ball ! video/x-raw,format=I420,width=640,height=360 ! "
		whip  = " ! webrtcbin name=whip bundle-policy=max-bundle "
		audio = "audiotestsrc is-live=true ! opusenc ! rtpopuspay ! application/x-rtp,media=audio,encoding-name=OPUS,payload=111 ! whip."
	)
	// Neither makes another keyframe within the test's patience, unless asked.
	for name, pipeline := range map[string]string{
		"VP8": video + "vp8enc deadline=1 keyframe-max-dist=9999 ! rtpvp8pay ! application/x-rtp,media=video,encoding-name=VP8,payload=96" + whip,
		"H264 with audio": video + "x264enc tune=zerolatency key-int-max=9999 ! video/x-h264,profile=constrained-baseline ! rtph264pay config-interval=-1" +
			" ! application/x-rtp,media=video,encoding-name=H264,payload=96" + whip + audio,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFirm(t)
			r := f.lone()
			f.gstreamer(r, pipeline)
			f.watch(r, "gst", client.WatchConfig{}).awaitVideo()
			latecomer := f.watch(r, "gst", client.WatchConfig{})
			latecomer.awaitVideo()
			decodes(t, latecomer.got())
		})
	}
}

// The offers in testdata are written after these programs' own. Behind each
// stands an encoder as bare as the barest of them: it has only AES-CM, answers
// no ICE check, and ignores all feedback, keyframe requests included.
func TestEncodersPublishAsTheyAre(t *testing.T) {
	for _, e := range []bareEncoder{
		{offer: "obs", path: "/whip/drone", payloadType: 96, layers: []int{2, 1, 0}, senderReports: true},
		{offer: "ffmpeg", path: "/whip/drone", payloadType: 106, layers: []int{1}},
		{offer: "dock", path: "/rtc/v1/whip/?app=live&stream=drone&token=", payloadType: 125, layers: []int{1}},
	} {
		t.Run(e.offer, func(t *testing.T) {
			f := newFirm(t)
			r := f.lone()
			hangUp := e.publish(f, r)
			v := f.watch(r, "drone", client.WatchConfig{})
			v.await("the top layer", func(frame client.Frame) bool { return frame.Layer == len(e.layers)-1 })
			sizes := decodes(t, v.got())
			if got, want := sizes[len(sizes)-1], footage.Formats[e.layers[0]].Width; got != want {
				t.Errorf("the top layer is %d wide, want %d", got, want)
			}
			if status := call("DELETE", hangUp, "", "").StatusCode; status != http.StatusOK {
				t.Errorf("DELETE gave %d", status)
			}
		})
	}
}

type bareEncoder struct {
	offer, path   string
	payloadType   uint8
	layers        []int // of the clip, in the order of their RIDs
	senderReports bool
	token         string                 // if not a new one
	packetSize    uint16                 // if not 1200
	clock         func(time.Time) uint32 // if its timestamps are not from a new one that keeps time
}

// publish starts sending, and returns the session's URL.
func (e bareEncoder) publish(f *firm, r relay) string {
	camera := testkit.Must(h264Clip()).Camera(0)
	certificate := testkit.Must(selfsign.GenerateSelfSigned())
	fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate.Certificate[0])), " ", ":")
	url, bearer := r.url+e.path, cmp.Or(e.token, f.token(mayPublish))
	if strings.HasSuffix(url, "token=") {
		url, bearer = url+bearer, ""
	}
	answer := call("POST", url, bearer, regexp.MustCompile(`AB:[:AB]+`).ReplaceAllString(offer(e.offer), fingerprint))
	if answer.StatusCode != http.StatusCreated || regexp.MustCompile(`m=\w+ 0 `).MatchString(answer.body) {
		f.Fatalf("%s, or a section was rejected:\n%s", answer.Status, answer.body)
	}
	socket, cipher := connect(f.T, answer.body, certificate)

	began := time.Now()
	streams := make([]rtp.Packetizer, len(e.layers))
	for i := range streams { // each on a clock of its own
		streams[i] = rtp.NewPacketizerWithOptions(cmp.Or(e.packetSize, 1200), &codecs.H264Payloader{}, rtp.NewFixedSequencer(uint16(rand.N(1<<15))), 90_000,
			rtp.WithSSRC(100+uint32(i)), rtp.WithPayloadType(e.payloadType))
	}
	origins, frames := []uint32{rand.Uint32(), rand.Uint32(), rand.Uint32()}, 0
	repeat(f.T, footage.FrameInterval, func(now time.Time) {
		picture := camera.Next()
		for i, layer := range e.layers {
			stamp := origins[i] + uint32(now.Sub(began)*9/100_000)
			if e.clock != nil {
				stamp = e.clock(now)
			}
			for _, packet := range streams[i].Packetize(picture[layer].Data, 0) {
				if packet.Timestamp = stamp; len(e.layers) > 1 {
					packet.SetExtension(1, []byte("1"))
					packet.SetExtension(2, fmt.Append(nil, i))
				}
				socket.Write(testkit.Must(cipher.EncryptRTP(nil, testkit.Must(packet.Marshal()), nil)))
			}
			if e.senderReports && frames%30 == 0 {
				ntp := uint64(now.Sub(began).Seconds()*(1<<32)) + 1<<63
				socket.Write(testkit.Must(cipher.EncryptRTCP(nil, testkit.Must(rtcp.SenderReport{SSRC: 100 + uint32(i), NTPTime: ntp, RTPTime: stamp}.Marshal()), nil)))
			}
		}
		if frames++; frames%100 == 0 {
			socket.Write(check(answer.body))
		}
	})
	return r.url + answer.Header.Get("Location")
}

func attribute(sdp, pattern string) string {
	return regexp.MustCompile(pattern).FindStringSubmatch(sdp)[1]
}

func check(answer string) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(attribute(answer, `ice-ufrag:(\S+)`)+":them"),
		stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.NewShortTermIntegrity(attribute(answer, `ice-pwd:(\S+)`)), stun.Fingerprint).Raw
}

// connect makes one ICE check to the answer's first candidate, and shakes hands.
func connect(t *testing.T, answer string, certificate tls.Certificate) (net.Conn, *srtp.Context) {
	socket := testkit.Must(net.Dial("udp", "127.0.0.1:"+attribute(answer, `(?i)candidate:.* udp \d+ 127.0.0.1 (\d+)`)))
	socket.Write(check(answer))
	const profile = dtls.SRTP_AES128_CM_HMAC_SHA1_80
	own, only := dtls.WithCertificates(certificate), dtls.WithSRTPProtectionProfiles(profile)
	var conn *dtls.Conn
	isClient := strings.Contains(answer, "a=setup:passive")
	if isClient {
		conn = testkit.Must(dtls.ClientWithOptions(onlyDTLS{socket.(*net.UDPConn)}, socket.RemoteAddr(), own, only, dtls.WithInsecureSkipVerify(true)))
	} else {
		conn = testkit.Must(dtls.ServerWithOptions(onlyDTLS{socket.(*net.UDPConn)}, socket.RemoteAddr(), own, only))
	}
	t.Cleanup(func() { conn.Close() })
	socket.SetDeadline(time.Now().Add(patience))
	if err := conn.HandshakeContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := config.ExtractSessionKeysFromDTLS(&state, isClient); err != nil {
		t.Fatal(err)
	}
	return socket, testkit.Must(srtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile))
}

// onlyDTLS drops all else that comes (RFC 7983).
type onlyDTLS struct{ *net.UDPConn }

func (c onlyDTLS) WriteTo(p []byte, _ net.Addr) (int, error) { return c.Write(p) }

func (c onlyDTLS) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		if n, from, err := c.UDPConn.ReadFrom(p); err != nil || p[0] >= 20 && p[0] <= 63 {
			return n, from, err
		}
	}
}
