# Silence is not "no"

**The problem.** Two relays were cut apart in network namespaces, with a live camera beyond the cut. From about 10 s on the near one answered 404,
and `watch` said that no camera was live and exited with 0. A dead relay and one beyond a cut send the same: nothing.
Each earlier fix ([lists](../../bugs/cluster/lists-across-a-cut.md), [asking first](../../bugs/cluster/a-camera-between-two-claims.md)) only moved the moment at which silence was taken for death.

## Options

Only the last was built.

| | Why, or why not |
|---|---|
| A longer timer | It was a day already. Any timer is wrong for a longer cut |
| A quorum | The majority would still deny the minority's live cameras |
| Members and removals in the rosters on the bus | They would not travel without NATS, and every roster would grow |
| Membership that only a goodbye or an operator ends, passed on by HTTP | Chosen. It costs each relay one small request every 2 s |

## What each change gains

| Change | Without it |
|---|---|
| A 404 needs every member's own "no" (`relay/members.go`) | The cut above gave 404 from 10 s. It now gives 503 from about 8 s. A peer that was heard, but took over 0.5 s to answer, counted as "no" too |
| Lists have `complete` and `age_ms` | A lost claim is mended only by the next roster, five beats on, and nothing said so. A healthy pair stated 1.3 s, and 1.5 s in the cut |
| Records are fetched from peers, and the later holds (`presence/members.go`) | A relay that starts during a cut never hears the silent member, and would be sure. One that restarts with a removed relay in `--peers` would be unsure for ever |
| A relay that was given a bus, and has found neither it nor a peer, is unsure | Alone in a cut, it would take itself for the whole cluster |
| A retiring relay counts while it holds a camera, for the 25 s of a drain | Its goodbye comes at the start of the drain |
| A join asks every given relay before a denial is final | A good token was refused for good amid a change of keys. A bad one now costs an offer to each, or about 3 s if one is silent |
| A plain player is kept only once its relay has video for it | One in 10 s got 201 and no picture, as a way of calling the camera. The relay now calls it with no session |

Records carry ages, so no clocks need agree. Counted from an answer's arrival, an age would lose the transit time at each hop, and an old sign of life
would in the end outdate a removal. So it counts from the question.

## Wrong guesses

- That the test of an older relay's idle camera could pass by ignoring standbys while a relay answers with bare names. Two passing tests needed standbys heeded in just that case.
  The old form of answer is gone instead, and counts as silence.
- That the wrong-key test could pass with no other changed. `TestABadTokenIsNotTriedAgain` had the same input, and demanded the opposite. A bad token is now one that all relays deny. The page's viewer had a twin of it, which was missed at first.
- That the 201s of a cut's first seconds were of this kind. The camera had been publishing to the near relay, which waits 10 s for its own publisher.

## What is left

- Nobody can know of a new relay that starts beyond a cut, unless `--peers` names it and it has not been removed.
- Nothing is on disk. If all relays restart, the members are those that are named or heard.
- Past 4,096 members a relay is unsure until it restarts.
- The operator's page ordered viewers by layer, so small pictures that were asked for pushed thin links off the list. It now orders by the layers below the one asked for.

## What three real relays in three namespaces still said

| Case | Said | Now |
|---|---|---|
| The first relay, with `--bus-listen` and no routes, restarts | 404 and `complete`, for under a second, or as long as a cut lasted | It is unsure until it has met a peer |
| One restarts in a cut, knowing one peer of two. The client reaches all | `watch` said that no camera is live, and exited with 0 | Joining ends only once a peer has named the members. Until then lists have `knows_all: false` |
| One retires, and comes back beyond a cut with a camera | 404 and `complete` | The same, since it is no member. The 404 says that it leaves that relay out |

## A goodbye is not "no" either

The last row stayed wrong: SIGTERM begins an upgrade as it does a retirement, and the relay cannot know which.

| Option | |
|---|---|
| A clustered relay takes no camera until a member has heard it | Not built. It would darken the first relay of a cluster, and every relay that restarts in a cut. Limiting it to those that said goodbye needs a disk that cannot be lost |
| A retired relay is silent like any other | Not built. Every upgrade would give 503s and incomplete lists while each relay was down |
| It stays a member, and a refused connection is its "no" | Chosen. A 404 tries the address anew. Lists rest on a try of the last 3 s, which their `age_ms` includes. It costs each relay two connections a second for each retired one |

A refusal counts only after a goodbye, since a firewall that cuts off a running relay can refuse too. A machine that has gone refuses nothing, so scaling in needs the operator's word:
a removal, or `--remove-on-stop` beforehand. The 404 says which of the two it rests on, and lists count the removed.
