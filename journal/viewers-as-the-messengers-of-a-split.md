# Viewers as the messengers of a split (not taken)

**The bug** is open. Relays are split, each side has a publisher of one name, and neither publisher can dial the other side. Viewers reach both, and go on being shown the earlier. `TestASplitThatOnlyViewersCrossShowsOnePublisher` is expected to fail. [Its story](bug-26-a-displaced-publisher-came-back.md) had this remedy as not tried.

**Tried.** While several peers are out of reach, a relay puts them first in its viewers' Routes. A viewer's standby then goes to the far side, whose relay gives it sealed word of the publisher there. The viewer hands that to its active relay, which bars the earlier, and sends its viewers over as it already can.

| In simulation: four relays split two and two, three viewers, 12 seeds | before | with it |
|---|---|---|
| The later publisher is shown | not in the test's 12 s | 1.2 to 2.3 s after it begins |
| With no rival, the longest gap when the camera's relay then dies | 0.3 to 1.0 s | 0.9 to 1.0 s |
| The same, if the far two are dead | 0.3 s | 0.3 s |

**Why it was not taken.**
- It opens a hole. A seal covers a publisher's run, rank and name, and not when it last sent. A viewer who has been given one such word can repeat it for ever, as of a publisher that has just begun, and so darken the camera for all. Relays' clocks need not agree, so a date would not do: the active relay must send a challenge through the viewer.
- The earlier publisher is unbarred once its last viewer has left, so the next to join on that side would be shown it again. The test still fails on that.
- Nothing tells the near side that there is a rival. So every viewer of every camera dials dead relays whenever two are down, as when a zone is lost. The zones' scenarios were not run with it.

**The other two cases** cannot be decided by what a relay sees: a twin with the same token behind a total cut, and a displaced encoder that redials with a new clock. To break ties by the tokens' names would help neither twin, and would end the rule that the later of two equals is shown.

```diff
--- a/internal/clients/viewer/viewer.go
+++ b/internal/clients/viewer/viewer.go
@@ -3,6 +3,7 @@
 package viewer
 
 import (
+	"encoding/json"
 	"math/rand/v2"
 	"time"
 
@@ -215,6 +216,11 @@ func (v *Viewer) Receive(now, arrived units.Instant, id session.ID, datagram []b
 	if l != v.lines.Active {
 		if kind == control.KindRollCall {
 			v.lines.Send(l, kind, control.Query{})
+		} else if kind == control.KindContender && v.lines.Active != nil {
+			var word control.Contender
+			if json.Unmarshal(body, &word) == nil {
+				v.shell.Send(v.lines.Active.Session, control.AppendJSON(nil, kind, word), nil)
+			}
 		}
 		return
 	}
--- a/internal/relay/publishers.go
+++ b/internal/relay/publishers.go
@@ -100,7 +100,7 @@ func clipName(name string) string {
 
 // sealed vouches for the name and rank in word that a publisher is to carry to another relay.
 func (c *camera) sealed(word control.Contender) control.Contender {
-	if word.Seal = ""; c.r.config.Seal != nil && (word.Name != "" || word.Rank != 0) {
+	if word.Seal = ""; c.r.config.Seal != nil {
 		word.Seal = c.r.config.Seal(fmt.Sprintf("publisher %s %d %d %s", c.name, word.Run, word.Rank, word.Name))
 	}
 	return word
--- a/internal/relay/route.go
+++ b/internal/relay/route.go
@@ -100,9 +100,14 @@ func (c *camera) reviewRoutes(now units.Instant) {
 		relays = firstDistinct(routeLength, r.config.Address, r.butStrangers(now, first[:]))
 	}
 	yonder := c.yonder(now)
+	viewers := relays
+	if s := c.sending(now); s != nil && !r.reach.cutOff && r.sundered(now) {
+		far := c.farSide(now, s)
+		viewers = r.putFirst(far[:min(len(far), mostScouted)], relays)
+	}
 
 	if c.viewerRoute.update(control.Route{
-		Relays: r.putFirst(yonder, relays), Dry: dry, Adrift: dry && (yonder != nil || c.adrift(now, origin, heir)),
+		Relays: r.putFirst(yonder, viewers), Dry: dry, Adrift: dry && (yonder != nil || c.adrift(now, origin, heir)),
 		Leaving: c.departing(), CutOff: r.reach.cutOff, Regional: r.regional(),
 	}) && (dry || r.reach.cutOff) {
 		c.warnViewers(now)
--- a/internal/relay/watcher.go
+++ b/internal/relay/watcher.go
@@ -147,8 +147,15 @@ func (w *watcher) receive(now, arrived units.Instant, datagram []byte) {
 	case ok && w.steered && kind == control.KindPing:
 		w.hearing.pinged(arrived)
 		w.ping(now, arrived, body)
+		if c, s := w.camera, w.camera.sending(now); s != nil && w.feed == nil && w.partner != "" && w.r.outOfReach(now, w.partner) {
+			w.r.send(w.id, control.KindContender, c.sealed(s.describe(now)))
+		}
 	case ok && kind == control.KindRollCall:
 		w.hearing.presentAt = arrived
+	case ok && kind == control.KindContender:
+		if word, ok := decode[control.Contender](w.r, body); ok && w.camera.hasSeal(word) {
+			w.camera.hearOf(now, arrived, "", word)
+		}
 	case ok && kind == control.KindStanding:
 		w.standing(now, body)
 	case ok && kind == control.KindHandover:
```
