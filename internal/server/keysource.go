package server

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// An issuer's keys are fetched this often, and may take so long and be so large.
const fetchKeysEvery, fetchKeysPatience, mostKeyBytes = 10 * time.Second, 4 * time.Second, 1 << 20

// keySources are what each --keys names. Each is followed by itself, so one that fails holds up no change to another.
type keySources []*watched[token.Keys]

func (sources keySources) current() token.Keys {
	var all token.Keys
	for _, source := range sources {
		all = append(all, source.current()...)
	}
	return all
}

// watchKeys follows a file or a URL.
func watchKeys(place string) (*watched[token.Keys], error) {
	parse := func(files [][]byte) (token.Keys, error) { return token.ParseKeys(files[0]) }
	u, err := url.Parse(place)
	switch {
	case err != nil || u.Scheme != "https" && u.Scheme != "http":
		return watch(parse, place)
	case u.Scheme == "http" && !whip.IsLoopback(u.Hostname()):
		return nil, errors.New("whoever is on the way to an http:// URL could add a key of their own; use https://")
	}
	name := u.Scheme + "://" + u.Host + u.Path // the rest may be secret
	var last reading
	var at time.Time
	w := &watched[token.Keys]{paths: []string{name}, parse: parse, fetch: func() reading {
		if time.Since(at) >= fetchKeysEvery {
			if text, err := fetchKeys(u); err != nil {
				last = reading{err: fmt.Errorf("%s: %w", name, err)}
			} else {
				last = reading{contents: [][]byte{text}}
			}
			at = time.Now()
		}
		return last
	}}
	w.seen = w.read()
	return w, w.adopt()
}

func fetchKeys(u *url.URL) ([]byte, error) {
	client := http.Client{
		Timeout: fetchKeysPatience, Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error {
			return errors.New("it redirects; give the URL that it leads to")
		},
	}
	response, err := client.Get(u.String())
	if err != nil {
		return nil, errors.Unwrap(err) // the wrapper only repeats the URL
	}
	defer response.Body.Close()
	switch text, err := io.ReadAll(io.LimitReader(response.Body, mostKeyBytes+1)); {
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("the answer was %s", response.Status)
	case len(text) > mostKeyBytes:
		return nil, fmt.Errorf("the answer is over %d MB", mostKeyBytes>>20)
	case err == nil && token.Blank(text): // as from a proxy that is failing, which must not end every session
		return nil, errors.New("the answer is empty")
	default:
		return text, err
	}
}
