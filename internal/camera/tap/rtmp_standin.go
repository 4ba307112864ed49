package tap

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// rtmpPull gives ffmpeg a URL of the source's shape, with a stand-in for each word, and puts the words back into its commands.
type rtmpPull struct {
	*Tap
	words     *strings.Replacer
	challenge atomic.Pointer[string] // the server's last refusal, which has what a password is to be hashed with
}

var (
	rtmpWord = regexp.MustCompile(`[^/?&=.:]+`)
	// rtmpGrammar are the words by which ffmpeg cuts a path into an application and a stream.
	rtmpGrammar   = []string{"flv", "mp4", "f4v", "ondemand", "slist"}
	adobeResponse = regexp.MustCompile(`(authmod=adobe&user=.*&challenge=([^&]*)&response=)[^&]*`)
)

func newRTMPPull(t *Tap) *rtmpPull {
	var pairs []string
	hide := func(word string) string {
		if slices.Contains(rtmpGrammar, word) {
			return word
		}
		pairs = append(pairs, fmt.Sprintf("_hidden%d_", len(pairs)/2), word)
		return pairs[len(pairs)-2]
	}
	t.Rest = rtmpWord.ReplaceAllStringFunc(t.access.Rest, hide)
	if user, _, has := strings.Cut(t.access.User, ":"); has {
		t.User = hide(unescape(user)) + ":hidden@"
	}
	return &rtmpPull{Tap: t, words: strings.NewReplacer(pairs...)}
}

// pass returns when either end has ended.
func (p *rtmpPull) pass(source, ffmpeg io.ReadWriter, hangUp func()) {
	// This exchange can overlap no other. The kernel's own figure for the round trip would end at the nearest proxy.
	hello := make([]byte, rtmpVersion+rtmpBlock)
	if _, err := io.ReadFull(ffmpeg, hello); err != nil {
		return
	}
	asked := time.Now()
	if _, err := source.Write(hello); err != nil {
		return
	}
	if _, err := io.CopyN(ffmpeg, source, rtmpVersion); err != nil {
		return
	}
	p.noteRoundTrip(time.Since(asked))
	go func() { defer hangUp(); p.passOut(source, ffmpeg) }()
	if _, err := io.CopyN(ffmpeg, source, 2*rtmpBlock); err == nil && p.User != "" {
		p.overhear(io.TeeReader(source, ffmpeg))
	}
	io.Copy(ffmpeg, source)
}

func (p *rtmpPull) passOut(source io.Writer, ffmpeg io.Reader) {
	if _, err := io.CopyN(source, ffmpeg, rtmpBlock); err != nil {
		return
	}
	from, to := rtmpReader(ffmpeg), message.NewWriter(source, bytecounter.NewWriter(source), false)
	for m, err := from.Read(); err == nil; m, err = from.Read() {
		if command, is := m.(*message.CommandAMF0); is {
			for i, argument := range command.Arguments {
				command.Arguments[i] = p.restore(argument)
			}
		}
		if to.Write(m) != nil {
			return
		}
	}
}

// rtmpReader reads messages, and leaves it to the two ends to acknowledge them.
func rtmpReader(from io.Reader) *message.Reader {
	counted := bytecounter.NewReader(from)
	return message.NewReader(counted, counted, func(uint32) error { return nil })
}

// overhear reads up to the server's first answer.
func (p *rtmpPull) overhear(source io.Reader) {
	answers := rtmpReader(source)
	for m, err := answers.Read(); err == nil; m, err = answers.Read() {
		if command, is := m.(*message.CommandAMF0); is {
			status, _ := command.Arguments[len(command.Arguments)-1].(amf0.Object)
			description, _ := status.GetString("description")
			p.challenge.Store(&description)
			return
		}
	}
}

func (p *rtmpPull) restore(value any) any {
	switch v := value.(type) {
	case string:
		return p.sign(p.words.Replace(v))
	case amf0.Object:
		for i := range v {
			v[i].Value = p.restore(v[i].Value)
		}
	}
	return value
}

// sign replaces ffmpeg's answer to Adobe's challenge, which it has made of the stand-in for the password.
func (p *rtmpPull) sign(text string) string {
	answer, challenge := adobeResponse.FindStringSubmatch(text), p.challenge.Load()
	if answer == nil || challenge == nil {
		return text
	}
	asked := func(key string) string { // the values are not escaped
		_, value, _ := strings.Cut(*challenge, "&"+key+"=")
		value, _, _ = strings.Cut(value, "&")
		return value
	}
	hash := func(text string) string {
		sum := md5.Sum([]byte(text))
		return base64.StdEncoding.EncodeToString(sum[:])
	}
	user, password, _ := strings.Cut(strings.TrimSuffix(p.access.User, "@"), ":")
	response := hash(hash(unescape(user)+asked("salt")+unescape(password)) + cmp.Or(asked("opaque"), asked("challenge")) + answer[2])
	return strings.Replace(text, answer[0], answer[1]+response, 1)
}
