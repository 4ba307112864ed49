package server

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/gateways"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/server/overview"
)

const (
	// A gateway that has stopped or fallen silent is shown for gatewayMemory.
	gatewayMemory = time.Hour
	// Any token that may publish can report, so one holder can take only half of the places.
	mostGatewayHolders, mostGatewaysOfHolder = 64, 1024
	mostGateways                             = 2048
)

// gatewayBook is the last report of each gateway that has asked this relay for revocations.
type gatewayBook struct {
	mu       sync.Mutex
	byHolder map[string]map[string]heardGateway
	count    int
}

type heardGateway struct {
	gateways.Report
	at time.Time
}

// hear ignores a report that is bad or beyond the limits, since the request is for something else.
func (b *gatewayBook) hear(now time.Time, pass token.Pass, asked url.Values) {
	if !asked.Has(gateways.Parameter) {
		return
	}
	report, err := gateways.Parse(asked.Get(gateways.Parameter))
	if err == nil {
		b.note(reporterOf(pass), heardGateway{report, now})
	}
}

// recall takes those that the last process had listed at a time.
func (b *gatewayBook) recall(at time.Time, all []overview.Gateway) {
	for _, g := range all {
		b.note(g.Holder, heardGateway{g.Report, at.Add(-time.Duration(g.HeardMs) * time.Millisecond)})
	}
}

func (b *gatewayBook) note(holder string, report heardGateway) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byHolder == nil {
		b.byHolder = map[string]map[string]heardGateway{}
	}
	named := b.byHolder[holder]
	last, known := named[report.Name]
	if known && report.at.Before(last.at) {
		return
	}
	if !known {
		if b.count >= mostGateways || len(named) >= mostGatewaysOfHolder || named == nil && len(b.byHolder) >= mostGatewayHolders {
			return
		}
		b.count++
	}
	if named == nil {
		named = map[string]heardGateway{}
		b.byHolder[holder] = named
	}
	named[report.Name] = report
}

// reporterOf tells tokens that have no name apart by what they may publish, which a renewal keeps.
func reporterOf(pass token.Pass) string {
	if pass.Subject != "" {
		return pass.Subject
	}
	return fmt.Sprintf("unnamed-%.8x", sha256.Sum256(fmt.Appendf(nil, "%q", slices.Sorted(slices.Values(pass.Publish)))))
}

// list also forgets those that have long gone.
func (b *gatewayBook) list(now time.Time) (all []overview.Gateway) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for holder, named := range b.byHolder {
		maps.DeleteFunc(named, func(_ string, h heardGateway) bool { return now.Sub(h.at) > gatewayMemory })
		if len(named) == 0 {
			delete(b.byHolder, holder)
		}
		for _, h := range named {
			all = append(all, overview.Gateway{Report: h.Report, Holder: holder, HeardMs: max(0, now.Sub(h.at).Milliseconds())})
		}
	}
	b.count = len(all)
	return all
}
