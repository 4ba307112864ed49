# A token opens recordings only of its own span

**The problem.** A token to watch opened all of a camera's past, as the guide said. So a contractor's one-hour token downloaded other clients' flights by the same drone.

**The rule.** A token opens recordings from its `iat` on, or of the span in `steadycast_recordings`. With neither it opens none.

| Choice | Taken | Other option, and why not |
|---|---|---|
| The default | Since `iat` | None at all would break looking back at the flight that one is watching |
| A grant | Replaces the default | If it added to it, nobody could be given last week's flight without this week's |
| The claim's name | Has our prefix | A firm's issuer may already use `recordings` |
| A claim with no `from`, or a stray member | The token is refused | `{}` is what a portal's unset variable makes, and would have opened everything |
| A list that reaches outside | 200, with that time as `unknown` and `withheld` | 403 would blank the page's whole bar. Older clients already show an unknown time with its reason |
| Where a list is cut | After it is made | Hiding the outside pieces first gives false holes, since an earlier piece can dispute a gap |
| A clip's start | The first keyframe inside | The keyframe before brings up to a whole interval of the earlier flight. An edit list hides those frames only from players |
| A clip's end | Before the first frame, in decoding order, that is shown outside | A B-frame inside can need a frame outside |
| The list of cameras | Only those with a piece inside | A name can be a client's. This costs one listing of the store for each camera, so an answer searches 1,000 at most |

A position can be from long before its frame, so a clip drops those that were measured before the span.

**Sharp stills** reach a minute back. A first design compared the still's `time` with the span, but that is by the camera's clock, which live video never trusts: a camera that is an hour slow would have had no stills. So the camera's relay states the frame's age, and the relay that was asked judges it. An edge is held to its own token in the same way. The start of the asker's session also counts, so a renewal does not take away a frame that the page is holding.

**Cost.**

- Up to one keyframe interval at a span's start is listed and cannot be opened.
- A portal that renews tokens must now send `from`.
- The newest still of a stock encoder that makes no keyframe on request can be from before a new token, and is then refused.
- For a minute after an edge's token is replaced, it gets no still of an earlier frame.
- A span is only as right as the recording's times.

**`--keys` twice** used to keep the last in silence. Each is now followed by itself: read as one set, a missing file would have kept a withdrawn key of another in force. Commas part nothing, since a URL may have one.

**Tests.** `TestNothingFromOutsideAWindowIsListedOrCut` draws spans and requests over every stored sample, and finds times in the answers by their form, so a later field is held to the span too. Also `TestATokenOpensOnlyTheRecordingsOfItsSpan`, `TestAStillIsOnlyOfAFrameThatItsTokenCouldHaveWatched` and `TestEachKeysIsUsedAndFollowedByItself`.
