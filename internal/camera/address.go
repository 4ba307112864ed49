package camera

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// address is a URL, cut up as ffmpeg does it. net/url refuses characters
// that ffmpeg takes in a password or a stream key, and would spell others anew.
type address struct {
	scheme string
	user   string // with its password, and the @ after it
	host   string // with its port
	rest   string
}

func parseAddress(name string) (a address) {
	a.scheme, a.host, _ = strings.Cut(name, "://")
	a.scheme = strings.ToLower(a.scheme)
	if end := strings.IndexAny(a.host, "/?#"); end >= 0 {
		a.host, a.rest = a.host[:end], a.host[end:]
	}
	at := strings.LastIndex(a.host, "@") + 1
	a.user, a.host = a.host[:at], a.host[at:]
	return a
}

func (a address) String() string { return a.scheme + "://" + a.user + a.host + a.rest }

// place returns the scheme and the host, or false if that is no host.
func (a address) place() (url.URL, bool) {
	u, err := url.Parse(a.scheme + "://" + a.host)
	if err != nil {
		return url.URL{}, false
	}
	return *u, true
}

// elided stands for what a log may not show.
const elided = "..."

// shown returns the host, unless that may be the start of a password with a / or the like in it.
func (a address) shown() string {
	if _, ok := a.place(); !ok || strings.Contains(a.rest, "@") {
		return elided
	}
	return a.host
}

var (
	anyURL = regexp.MustCompile(`\w+://\S*`)
	word   = regexp.MustCompile(`[\pL\pN]+`)
	escape = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	// SRT's usual options, which its errors need to name.
	srtOption = regexp.MustCompile(`[?&](passphrase|streamid|latency|mode)=`)
)

// redact cuts each URL down to its host. The rest is where cameras keep their
// passwords and stream keys.
func redact(text string) string {
	return anyURL.ReplaceAllStringFunc(text, func(found string) string {
		a := parseAddress(strings.TrimRight(found, `:;,'"`))
		return a.scheme + "://" + a.shown()
	})
}

// withoutSecrets takes out of text every word that is from the URL's secret parts. ffmpeg,
// a server and a resolver all quote those by themselves: decoded, in pieces, or cut short.
func (a address) withoutSecrets(text string) string {
	const telling = 4 // letters: a shorter word is inside others by chance
	secret := a.user + " " + srtOption.ReplaceAllString(a.rest, " ")
	if a.shown() == elided {
		secret = a.user + a.host + " " + secret
	}
	decoded := escape.ReplaceAllStringFunc(secret, func(code string) string {
		char, _ := url.PathUnescape(code)
		return char
	})
	secrets := word.FindAllString(strings.ToLower(secret+" "+decoded), -1)
	// A space would end the URL for redact, and leave the punctuation after it.
	if text = strings.ReplaceAll(text, "://"+a.user, "://"); strings.ContainsFunc(a.rest, unicode.IsSpace) {
		text = strings.ReplaceAll(text, a.rest, "")
	}
	return word.ReplaceAllStringFunc(redact(text), func(found string) string {
		said := strings.ToLower(found)
		if slices.ContainsFunc(secrets, func(s string) bool {
			return s == said || len(s) >= telling && strings.Contains(said, s) || len(said) >= telling && strings.HasPrefix(s, said)
		}) {
			return elided
		}
		return found
	})
}
