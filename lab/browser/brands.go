package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// brand is how one browser is started and driven.
type brand struct {
	programs []string // the names that it goes by
	// prepare sets up an empty profile, and returns the program's arguments.
	prepare func(profile string, o Options) ([]string, error)
	// attach finds the browser's one tab.
	attach func(ctx context.Context, r *remote) (tab, error)
	path   string // of its remote control, after the address that it prints
}

// tab makes the commands for a tab.
type tab struct{ navigate, evaluate func(string) command }

var brands = map[string]brand{
	"chromium": {[]string{"chromium", "chromium-browser", "google-chrome"}, prepareChromium, attachChromium, ""},
	"firefox":  {[]string{"firefox-esr", "firefox"}, prepareFirefox, attachFirefox, "/session"},
}

// Both are kept to loopback, with no names multicast, and take plain HTTP from
// the given hosts as a secure context, as they would a real relay's HTTPS.

func prepareChromium(profile string, o Options) ([]string, error) {
	args := strings.Fields(`--remote-debugging-port=0 --ozone-platform=x11 --disable-gpu --window-position=0,0 --test-type
		--no-first-run --no-default-browser-check --password-store=basic --disable-extensions --disable-breakpad
		--disable-background-networking --disable-component-update --disable-sync --disable-quic
		--allow-loopback-in-peer-connection --disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter,HttpsUpgrades,Translate`)
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // it has none for root
	}
	return append(args, "--user-data-dir="+profile, fmt.Sprintf("--window-size=%d,%d", screenWidth, screenHeight),
		"--proxy-server="+o.Proxy.String(), "--unsafely-treat-insecure-origin-as-secure=http://"+strings.Join(o.Hosts, ",http://"), Blank), nil
}

func attachChromium(ctx context.Context, r *remote) (tab, error) {
	var attached struct{ SessionID string }
	for ; attached.SessionID == ""; time.Sleep(20 * time.Millisecond) {
		var found struct{ TargetInfos []struct{ TargetID string } }
		err := r.call(ctx, command{Method: "Target.getTargets", Params: object{"filter": []object{{"type": "page"}}}}, &found)
		if err == nil && len(found.TargetInfos) > 0 {
			err = r.call(ctx, command{Method: "Target.attachToTarget", Params: object{"targetId": found.TargetInfos[0].TargetID, "flatten": true}}, &attached)
		}
		if err != nil {
			return tab{}, err
		}
	}
	return tab{
		navigate: func(url string) command {
			return command{Session: attached.SessionID, Method: "Page.navigate", Params: object{"url": url}}
		},
		evaluate: func(script string) command {
			return command{Session: attached.SessionID, Method: "Runtime.evaluate", Params: object{"expression": script}}
		},
	}, nil
}

func prepareFirefox(profile string, o Options) ([]string, error) {
	var prefs []byte
	for name, value := range firefoxPrefs(o.Proxy, strings.Join(o.Hosts, ","), o.DefaultRouteOnly) {
		text, _ := json.Marshal(value)
		prefs = fmt.Appendf(prefs, "user_pref(%q, %s);\n", name, text)
	}
	args := []string{"--remote-debugging-port=0", "--no-remote", "--profile", profile, "--width", fmt.Sprint(screenWidth), "--height", fmt.Sprint(screenHeight), Blank}
	return args, os.WriteFile(filepath.Join(profile, "user.js"), prefs, 0o600)
}

func firefoxPrefs(proxy netip.AddrPort, hosts string, defaultRouteOnly bool) object {
	const manual, allow = 1, 1
	prefs := object{
		"network.proxy.type": manual, "network.proxy.failover_direct": false, "network.proxy.allow_bypass": false,
		"network.proxy.http": proxy.Addr(), "network.proxy.http_port": proxy.Port(),
		"network.proxy.ssl": proxy.Addr(), "network.proxy.ssl_port": proxy.Port(),
		"network.dns.disabled": true, "dom.securecontext.allowlist": hosts, "dom.security.https_first": false,
	}
	if defaultRouteOnly {
		return prefs
	}
	maps.Copy(prefs, object{
		"media.peerconnection.ice.loopback": true,
		// That has no effect on a page that may not use a camera, which gets only the default route.
		"permissions.default.camera": allow, "permissions.default.microphone": allow,
		"media.navigator.permission.disabled": true, "media.navigator.streams.fake": true,
	})
	return prefs
}

func attachFirefox(ctx context.Context, r *remote) (tab, error) {
	var tree struct{ Contexts []struct{ Context string } }
	err := r.call(ctx, command{Method: "session.new", Params: object{"capabilities": object{}}}, new(any))
	for err == nil && len(tree.Contexts) == 0 {
		err = r.call(ctx, command{Method: "browsingContext.getTree", Params: object{}}, &tree)
	}
	if err != nil {
		return tab{}, err
	}
	id := tree.Contexts[0].Context
	return tab{
		navigate: func(url string) command {
			return command{Method: "browsingContext.navigate", Params: object{"context": id, "url": url, "wait": "none"}}
		},
		evaluate: func(script string) command {
			return command{Method: "script.evaluate", Params: object{"expression": script, "target": object{"context": id}, "awaitPromise": false}}
		},
	}, nil
}
