# A thin link between two relays

Found by a tester, and since [mended](../../decisions/cluster/pulls-that-adapt.md).

**How it showed.** On real processes, the way into the relays that pulled a camera fell to 2.5 Mbps: twice its middle layer, and eight times its base. Their viewers had clean links.
One was dark for 7 to 13 s, and then went between the top two layers for up to a minute, with a freeze each time, until it came to the camera's own relay. In simulation, where that relay is full, they stay dark on 20 seeds of 20.

**The cause.** A pull has no congestion control. A relay asks for every layer that one of its viewers wants (`relay/demand.go`), and all of them are sent. A viewer's layer is chosen by its own link, which has room for the top one.
That layer then makes every layer on the pull late or broken.

**Tried, and left out.** A pull that had to repair or give up a fifth of its packets, for three quarters of a second, barred its top layer on that relay: for 8 s, and twice as long each time. Feeds took that as they take a layer that is late.

```go
// upstream.advance, every 250 ms; n is came + repaired + lost since then
if u.lossy++; n < 20 || 5*came > 4*n {
	u.lossy = 0
}
for l := media.Layer(media.MaxLayers - 1); l > media.Base && u.lossy >= 3; l-- {
	if u.layers.Has(l) {
		u.lossy, u.hold = -2, min(max(2*u.hold, 8*time.Second), 2*time.Minute)
		u.camera.video.Barred, u.camera.video.BarredUntil = l, now.Add(u.hold)
	}
}

// Feed.budgetTime
if l := f.Camera.Barred; now < f.Camera.BarredUntil && (f.view.Late == 0 || l < f.view.Late) {
	f.view.Late = l
}
```

On 20 seeds the time frozen fell from 27% to 3.4%, but every seed still broke `base_flows`, and there were 37 breaches of `steady` where there had been none. On real processes the longest darkness was 2.1 s. But each new try of the top layer froze the viewer for 1 to 2 s,
and the middle one was barred as well, so it spent most of a minute on the base. What the rule costs a backbone that only dips, or loses packets by chance, was not measured.
A cure must try the link without risking the picture, as a viewer's probes do, and a pull has no feedback for that.

**The test.** `thin-backbone`.
