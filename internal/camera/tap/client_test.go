package tap

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAServerIsSentItsCookiesAsItSetThemAndAQueryThatItCanRead(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/live/list" {
			io.WriteString(w, r.Header.Get("Cookie")+" for "+r.URL.Query().Get("camera"))
			return
		}
		w.Header()["Set-Cookie"] = []string{"a=1,2; Path=/", `b[c]:d={"e": 3}; Path=/`, "elsewhere=4; Path=/other", "gone=5; Path=/; Max-Age=0"}
		w.Header().Set("Location", "/segment?camera=Tür 1")
		w.WriteHeader(http.StatusFound)
	}))
	defer server.Close()
	u := testkit.Must(url.Parse(server.URL + "/live/list"))
	answer, err := New(*u, Access{}).NewClient(t.Context()).Get(t.Context(), u, "")
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if got := string(testkit.Must(io.ReadAll(answer.Body))); got != `a=1,2; b[c]:d={"e": 3} for Tür 1` {
		t.Errorf("it is sent %s", got)
	}
}

func TestTheOperatorsProxyIsAlsoChosenAsGoAndCurlWould(t *testing.T) {
	t.Setenv("http_proxy", "proxy:3128")
	t.Setenv("no_proxy", "192.0.2.0/24, camera:81,2001:db8::/32")
	for host, proxied := range map[string]bool{"192.0.2.10:80": false, "192.0.3.10:80": true, "camera:81": false, "camera:82": true, "[2001:db8::1]:80": false} {
		if got := operatorsProxy(host); got != nil != proxied || proxied && got.Host != "proxy:3128" {
			t.Errorf("%s is reached by %v", host, got)
		}
	}
}
