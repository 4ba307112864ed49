package tap

import (
	"encoding/hex"
	"net/http"
	"net/http/cookiejar"
	"strings"
)

// cookies sends back just what was set, as browsers and ffmpeg do. net/http drops or quotes a cookie with a comma, a quote or a bracket in it.
// So its jar, which knows where a cookie goes and for how long, is given each name and value in hexadecimal.
type cookies struct{ jar *cookiejar.Jar }

func newCookies() cookies {
	jar, _ := cookiejar.New(nil) // it fails for no options
	return cookies{jar}
}

// keep takes those of the answer to a request.
func (c cookies) keep(r *http.Request, answer *http.Response) {
	for _, line := range answer.Header.Values("Set-Cookie") {
		pair, attributes, _ := strings.Cut(line, ";")
		name, value, found := strings.Cut(pair, "=")
		coded := hex.EncodeToString([]byte(strings.TrimSpace(name))) + "=" + hex.EncodeToString([]byte(strings.TrimSpace(value)))
		if cookie, err := http.ParseSetCookie(coded + ";" + attributes); found && err == nil {
			c.jar.SetCookies(r.URL, []*http.Cookie{cookie})
		}
	}
}

// addTo gives a request those that are due.
func (c cookies) addTo(r *http.Request) {
	var pairs []string
	for _, cookie := range c.jar.Cookies(r.URL) {
		name, _ := hex.DecodeString(cookie.Name)
		value, _ := hex.DecodeString(cookie.Value)
		pairs = append(pairs, string(name)+"="+string(value))
	}
	if pairs != nil {
		r.Header.Set("Cookie", strings.Join(pairs, "; "))
	}
}
