package ingest

import (
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"math/bits"
	"net"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// The library's own client is not used, since it answers a challenge under the name "myuser", and knows only its own server's.

// answerPatience is how long a server may take to let us in.
const answerPatience = 10 * time.Second

// pullRTMP calls up to three times, which is what it takes to give a password.
func (s *Stream) pullRTMP() (func() error, error) {
	var proof string
	for calls := 1; ; calls++ {
		socket, err := s.Link.Dial(s.life, s.config.URL)
		if err != nil {
			return nil, err
		}
		s.closesWithIt(socket)
		r, err := s.playRTMP(s.overhear(socket), proof)
		if err == nil {
			return func() error { return r.readVideo(s.assembler()) }, nil
		}
		socket.Close()
		var refusal rtmpRefusal
		if !errors.As(err, &refusal) || !strings.Contains(string(refusal), "authmod=adobe") || s.config.Credentials() == nil || calls == 3 {
			return nil, err
		}
		proof = adobeProof(s.config.Credentials(), string(refusal))
	}
}

func (s *Stream) playRTMP(socket net.Conn, proof string) (r rtmpReader, err error) {
	const connecting, creating, liveOrRecorded, anySound, anyVideo = 1, 2, -2000.0, 4071.0, 252.0
	socket.SetDeadline(time.Now().Add(answerPatience))
	defer socket.SetDeadline(time.Time{})
	// The kernel's own figure for the round trip would end at the nearest proxy.
	if _, _, err := handshake.DoClient(tap.TimeFirstTurn(socket, s.Link.NoteRoundTrip), false, false); err != nil {
		return r, err
	}
	watch := &windowWatch{Conn: socket}
	r = newRTMPReader(watch, message.NewWriter(socket, bytecounter.NewWriter(socket), false).Write)
	defer func() { watch.acks = r.acks }() // until then it leaves the deadline alone
	app, stream := splitRTMP(s.config.Rest)
	if _, err := r.call("connect", connecting, amf0.Object{
		{Key: "app", Value: app + proof}, {Key: "flashVer", Value: "LNX 9,0,124,2"},
		{Key: "tcUrl", Value: s.config.URL.Scheme + "://" + s.config.URL.Host + "/" + app + proof},
		{Key: "fpad", Value: false}, {Key: "capabilities", Value: 15.0},
		{Key: "audioCodecs", Value: anySound}, {Key: "videoCodecs", Value: anyVideo}, {Key: "videoFunction", Value: 1.0},
		{Key: "fourCcList", Value: amf0.StrictArray{"avc1", "hvc1", "av01", "vp09"}},
	}); err != nil {
		return r, err
	}
	result, err := r.call("createStream", creating, nil)
	if err != nil {
		return r, err
	}
	id, _ := result.(float64)
	return r, errors.Join(
		r.write(&message.CommandAMF0{ChunkStreamID: 8, MessageStreamID: bits.ReverseBytes32(uint32(id)), Name: "play", Arguments: []any{nil, stream, liveOrRecorded}}),
		r.write(&message.UserControlSetBufferLength{StreamID: uint32(id), BufferLength: 100}))
}

// call sends a command, and returns the last value of its result.
func (r rtmpReader) call(name string, transaction int, argument any) (any, error) {
	if err := r.write(&message.CommandAMF0{ChunkStreamID: 3, Name: name, CommandID: transaction, Arguments: []any{argument}}); err != nil {
		return nil, err
	}
	for {
		m, err := r.next()
		if err != nil {
			return nil, err
		}
		if command, err := commandOf(m); err != nil {
			return nil, err
		} else if command != nil && command[0] == "_result" && command[1] == float64(transaction) {
			return command[len(command)-1], nil
		}
	}
}

// splitRTMP cuts a URL's path into an application and a stream, as ffmpeg and librtmp do.
func splitRTMP(rest string) (app, stream string) {
	rest = strings.TrimPrefix(rest, "/")
	app, stream, _ = strings.Cut(rest, "/")
	if _, list, ok := strings.Cut(rest, "slist="); ok && strings.Contains(rest, "?") {
		app = rest
		stream, _, _ = strings.Cut(list, "&")
	} else if instance, name, ok := strings.Cut(stream, "/"); ok && app != "ondemand" && !strings.ContainsAny(instance, ":?") {
		app, stream = app+"/"+instance, name
	}
	if kind := path.Ext(stream); (kind == ".mp4" || kind == ".f4v") && !strings.Contains(stream, ":") {
		return app, "mp4:" + stream
	}
	return app, strings.TrimSuffix(stream, ".flv")
}

// adobeProof returns what is added to the application's name after a refusal: at first the user, and then the answer to a challenge.
func adobeProof(user *url.Userinfo, refusal string) string {
	asked := func(key string) string { // the values are not escaped
		_, value, _ := strings.Cut(strings.ReplaceAll(refusal, "?", "&"), "&"+key+"=")
		value, _, _ = strings.Cut(value, "&")
		return value
	}
	hash := func(text string) string {
		sum := md5.Sum([]byte(text))
		return base64.StdEncoding.EncodeToString(sum[:])
	}
	proof := "?authmod=adobe&user=" + user.Username()
	if asked("salt") == "" {
		return proof
	}
	password, _ := user.Password()
	ours := rand.Text()[:8]
	proof += "&challenge=" + ours + "&response=" + hash(hash(user.Username()+asked("salt")+password)+cmp.Or(asked("opaque"), asked("challenge"))+ours)
	if opaque := asked("opaque"); opaque != "" {
		proof += "&opaque=" + opaque
	}
	return proof
}
