package tap

import (
	"net"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// ffmpeg knows only the variables in lower case, and reads them otherwise than net/http does. The forms of both are taken:
// ffmpeg's ".site" also means the site itself, and only net/http knows ranges and ports.

// anyProxy returns the operator's proxy, or nil.
func anyProxy() *url.URL {
	named := os.Getenv("http_proxy")
	if named != "" && !strings.Contains(named, "://") {
		named = "http://" + named
	}
	if proxy, err := url.Parse(named); err == nil && proxy.Scheme == "http" {
		return proxy
	}
	return nil
}

// operatorsProxy returns the proxy for a host, if any. This machine needs none.
func operatorsProxy(host string) *url.URL {
	name := (&url.URL{Host: host}).Hostname()
	if name == "localhost" || net.ParseIP(name).IsLoopback() {
		return nil
	}
	exceptions := strings.Fields(strings.ReplaceAll(os.Getenv("no_proxy"), ",", " "))
	asGoDoes := httpproxy.Config{HTTPProxy: "http://proxy", NoProxy: strings.Join(exceptions, ",")}
	if proxy, _ := asGoDoes.ProxyFunc()(&url.URL{Scheme: "http", Host: host}); proxy == nil {
		return nil
	}
	for _, except := range exceptions {
		domain := strings.TrimPrefix(strings.TrimPrefix(except, "*"), ".")
		if except == "*" || strings.HasSuffix("."+name, "."+domain) {
			return nil
		}
	}
	return anyProxy()
}
