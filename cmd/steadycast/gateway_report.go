package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/camera/gateway"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/gateways"
)

type placeFlags struct {
	Name string `help:"What operators know it by. No other gateway may have the same (default: the machine's name and the port)."`
	Zone string `env:"STEADYCAST_ZONE" placeholder:"REGION/ZONE" help:"Where it is, as for a relay."`
}

func (f placeFlags) check() error {
	if err := gateways.CheckName(cmp.Or(f.Name, "unnamed")); err != nil {
		return fmt.Errorf("--name: %w", err)
	}
	if _, err := placement.ParseZone(f.Zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	return nil
}

// reporter tells the relays of a gateway, once that has started. A nil one tells nothing.
type reporter struct {
	placeFlags
	siblings *gateway.Siblings
	gateway  atomic.Pointer[gateway.Gateway]
}

// add puts a report among a request's parameters, if this process speaks for the gateway.
func (r *reporter) add(parameters url.Values) url.Values {
	if g := r.started(); g != nil && g.Speaks() {
		r.put(parameters, g, g.Report())
	}
	return parameters
}

// addLast puts the report that the gateway has stopped, unless another process goes on.
func (r *reporter) addLast(parameters url.Values) (added bool) {
	g := r.started()
	if g == nil || r.siblings.GoOn() {
		return false
	}
	r.put(parameters, g, gateways.Report{State: gateways.Stopped})
	return true
}

func (r *reporter) started() *gateway.Gateway {
	if r == nil {
		return nil
	}
	return r.gateway.Load()
}

func (r *reporter) put(parameters url.Values, g *gateway.Gateway, report gateways.Report) {
	machine, _ := os.Hostname() // the port alone then names it
	_, port, _ := net.SplitHostPort(cmp.Or(g.Addrs.RTMP, g.Addrs.SRT, g.Addrs.Transcode))
	report.Name, report.Zone, report.Version = cmp.Or(r.Name, machine+":"+port), r.Zone, version()
	text, _ := json.Marshal(report) // its numbers are finite
	parameters.Set(gateways.Parameter, string(text))
}
