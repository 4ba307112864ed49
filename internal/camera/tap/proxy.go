package tap

import (
	"net"
	"net/url"
	"os"
	"strings"
)

// ffmpeg knows only the variables in lower case, and reads them otherwise than net/http does.

// anyProxy returns the operator's proxy, or nil.
func anyProxy() *url.URL {
	if proxy, err := url.Parse(os.Getenv("http_proxy")); err == nil && proxy.Scheme == "http" {
		return proxy
	}
	return nil
}

// operatorsProxy returns the proxy that ffmpeg would have used for a host, if any. This machine needs none.
func operatorsProxy(host string) *url.URL {
	name := (&url.URL{Host: host}).Hostname()
	if name == "localhost" || net.ParseIP(name).IsLoopback() {
		return nil
	}
	for _, except := range strings.Fields(strings.ReplaceAll(os.Getenv("no_proxy"), ",", " ")) {
		domain := strings.TrimPrefix(strings.TrimPrefix(except, "*"), ".")
		if except == "*" || strings.HasSuffix("."+name, "."+domain) {
			return nil
		}
	}
	return anyProxy()
}
