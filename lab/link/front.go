package link

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"

	"github.com/steadycast/steadycast/internal/transport/whip"
)

// mostDoors bounds the servers that redirects can add to a Front.
const mostDoors = 256

// Front puts a gateway before any WHIP or WHEP client. Each server gets a door:
// a local HTTP address that stands for it. Redirects, Location headers and the
// servers' URLs in JSON are rewritten to lead back through the doors, so a whole
// cluster sits behind one path.
type Front struct {
	gateway *Gateway
	host    string

	mu    sync.Mutex
	doors map[string]string // URL by the server's origin
}

// NewFront opens a door for each server's URL: the first at the TCP address
// listen, and the rest on free ports of that host. They close with the network.
func NewFront(gateway *Gateway, listen string, servers ...string) (*Front, error) {
	host, port, err := net.SplitHostPort(listen)
	if err != nil {
		return nil, fmt.Errorf("%q is no address to listen on; write one such as 127.0.0.1:8090", listen)
	}
	f := &Front{gateway: gateway, host: host, doors: map[string]string{}}
	for _, server := range servers {
		if _, err := f.open(server, port); err != nil {
			return nil, err
		}
		port = "0"
	}
	return f, nil
}

// URL returns what to use in place of a URL on a server, opening a door if need be.
func (f *Front) URL(server string) (string, error) { return f.open(server, "0") }

func (f *Front) open(server, port string) (string, error) {
	u, err := url.Parse(server)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return "", fmt.Errorf("%q is not a server's URL; write one such as http://127.0.0.1:8080", server)
	}
	origin := &url.URL{Scheme: u.Scheme, Host: u.Host}
	f.mu.Lock()
	defer f.mu.Unlock()
	door, known := f.doors[origin.String()]
	if !known {
		if len(f.doors) == mostDoors {
			return "", fmt.Errorf("more than %d servers are behind this link", mostDoors)
		}
		listener, err := net.Listen("tcp", net.JoinHostPort(f.host, port))
		if err != nil {
			return "", err
		}
		door = "http://" + listener.Addr().String()
		f.doors[origin.String()] = door
		f.gateway.Path.network.serve(listener, &httputil.ReverseProxy{
			Transport: f.gateway, ErrorHandler: badGateway,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.SetURL(origin)
				if !strings.Contains(r.In.URL.Path, "/static/") { // a page's files cross the link as they would any other
					r.Out.Header.Del("Accept-Encoding") // so that bodies can be read
				}
			},
			ModifyResponse: f.leadBack,
		})
	}
	u.Scheme, u.Host, u.User = "", "", nil
	return door + u.String(), nil
}

func (f *Front) leadBack(response *http.Response) error {
	if location := response.Header.Get("Location"); strings.HasPrefix(location, "http") {
		door, err := f.URL(location)
		if err != nil {
			return err
		}
		response.Header.Set("Location", door)
	}
	if !strings.Contains(response.Header.Get("Content-Type"), "json") || response.Request.URL.Path == whip.ProofPath { // which is signed
		return nil
	}
	body, err := readBody(response.Body)
	var swaps []string
	f.mu.Lock()
	for origin, door := range f.doors {
		swaps = append(swaps, `"`+origin+`"`, `"`+door+`"`, `"`+origin+`/`, `"`+door+`/`)
	}
	f.mu.Unlock()
	setBody(response, strings.NewReplacer(swaps...).Replace(body))
	return err
}
