package feed

import (
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/site"
)

// Member returns the viewer's part in sharing a bottleneck, or nil if its policy has none.
func (f *Feed) Member() *share.Member {
	if p, ok := f.policy.(interface{ Member() *share.Member }); ok {
		return p.Member()
	}
	return nil
}

// Share says how many of the relay's viewers have this one's address, and whether they are known to share its link.
func (f *Feed) Share(viewers int, shared bool) {
	f.view.Site.Lone, f.view.Site.Shared = viewers == 1, shared
}

// Witness reports whether the feed has itself seen signs of that.
func (f *Feed) Witness() bool { return f.decision.Witness }

// Budget says whether a site's budget decides what the viewer is allowed.
func (f *Feed) Budget(budgeted bool) {
	f.view.Site.Budgeted, f.view.Site.Allowed = budgeted, media.NoLayer
	f.limit()
}

// Claim implements site.Viewer.
func (f *Feed) Claim() (media.Layer, site.Needs) {
	var needs site.Needs
	if f.lease.lapsed {
		return f.decision.Layer, needs // it is sent nothing, and may well be counted at another relay
	}
	for l, rung := range f.view.Ladder[:f.wished+1] {
		if rung.Live && rung.Rate > 0 {
			needs[l] = selector.Needs(rung)
		}
	}
	return f.decision.Layer, needs
}

// Allow implements site.Viewer.
func (f *Feed) Allow(l media.Layer) {
	f.view.Site.Allowed = l
	f.limit()
}

// limit holds the policy to what the viewer wants and its site allows.
func (f *Feed) limit() {
	if f.view.Cap = f.wished; f.view.Site.Budgeted && f.view.Site.Allowed != media.NoLayer {
		f.view.Cap = min(f.wished, f.view.Site.Allowed)
	}
}
