// Package address reads a source's URL as ffmpeg does, and keeps its secrets out of text.
package address

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// URL is a URL, cut up as ffmpeg does it. net/url refuses characters
// that ffmpeg takes in a password or a stream key, and would spell others anew.
type URL struct {
	Scheme string
	User   string // with its password, and the @ after it
	Host   string // with its port
	Rest   string
}

// Parse takes any text. Its parts are empty where that has none.
func Parse(name string) (a URL) {
	a.Scheme, a.Host, _ = strings.Cut(name, "://")
	a.Scheme = strings.ToLower(a.Scheme)
	if end := strings.IndexAny(a.Host, "/?#"); end >= 0 {
		a.Host, a.Rest = a.Host[:end], a.Host[end:]
	}
	at := strings.LastIndex(a.Host, "@") + 1
	a.User, a.Host = a.Host[:at], a.Host[at:]
	return a
}

func (a URL) String() string { return a.Scheme + "://" + a.User + a.Host + a.Rest }

// Place returns the scheme and the host, or false if that is no host.
func (a URL) Place() (url.URL, bool) {
	u, err := url.Parse(a.Scheme + "://" + a.Host)
	if err != nil {
		return url.URL{}, false
	}
	return *u, true
}

// elided stands for what a log may not show.
const elided = "..."

// Shown returns the host, unless that may be the start of a password with a / or the like in it.
func (a URL) Shown() string {
	if _, ok := a.Place(); !ok || strings.Contains(a.Rest, "@") {
		return elided
	}
	return a.Host
}

var (
	anyURL = regexp.MustCompile(`\w+://\S*`)
	word   = regexp.MustCompile(`[\pL\pN]+`)
	escape = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	// SRT's usual options, which its errors need to name.
	srtOption = regexp.MustCompile(`[?&](passphrase|streamid|latency|mode)=`)
)

// Redact cuts each URL down to its host. The rest is where cameras keep their
// passwords and stream keys.
func Redact(text string) string {
	return anyURL.ReplaceAllStringFunc(text, func(found string) string {
		a := Parse(strings.TrimRight(found, `:;,'"`))
		return a.Scheme + "://" + a.Shown()
	})
}

// WithoutSecrets takes out of text every word that is from the URL's secret parts. ffmpeg,
// a server and a resolver all quote those by themselves: decoded, in pieces, or cut short.
func (a URL) WithoutSecrets(text string) string {
	const telling = 4 // letters: a shorter word is inside others by chance
	secret := a.User + " " + srtOption.ReplaceAllString(a.Rest, " ")
	if a.Shown() == elided {
		secret = a.User + a.Host + " " + secret
	}
	decoded := escape.ReplaceAllStringFunc(secret, func(code string) string {
		char, _ := url.PathUnescape(code)
		return char
	})
	secrets := word.FindAllString(strings.ToLower(secret+" "+decoded), -1)
	// A space would end the URL for redact, and leave the punctuation after it.
	if text = strings.ReplaceAll(text, "://"+a.User, "://"); strings.ContainsFunc(a.Rest, unicode.IsSpace) {
		text = strings.ReplaceAll(text, a.Rest, "")
	}
	return word.ReplaceAllStringFunc(Redact(text), func(found string) string {
		said := strings.ToLower(found)
		if slices.ContainsFunc(secrets, func(s string) bool {
			return s == said || len(s) >= telling && strings.Contains(said, s) || len(said) >= telling && strings.HasPrefix(s, said)
		}) {
			return elided
		}
		return found
	})
}
