# A store that is not what it seems

**The problem.** Findings and links held under kills and pauses, and failed where something answered in the store's place: a proxy's page, the bare mount point of a share, a listing in no order. Each passed for an empty store or a finished write. And one object that could not be read passed for a store that was down.

## Whose answer is it?

| Option | Result |
|---|---|
| List each object after writing it, as findings did | Mends one writer, and no reader. A page is an empty listing too |
| Require the `ETag` to be the MD5 | Not so on encrypted buckets |
| Refuse a confirmation whose type is HTML | Not tried: a store may give any type with an empty body |
| Check each answer's form, below the library | **Chosen.** It covers uploads, recordings and shared objects in one place |

## Is the disk there?

The recorder went by `/etc/fstab`, which knows nothing of a share that is mounted by hand. The state directory remembered mount numbers, which last only for one process. Neither sees a container's bind mount of a share that its host lacks. `mounted.Disk` has all three signs: the tables, the mount point that was seen, and a folder that was seen. It remembers paths, since numbers change at each mounting. An operator ends its refusal by deleting its note.

## Is it one object's fault?

Calling an object unreadable is a statement, so it needs proof. A witness that was read well is not there when the list has one object. So the witness is a listing, and the store's denial of a key that it lacks.

The first rule took two failures that lasted a second. That was wrong by arithmetic: with the client's five tries hidden in each request, a store that fails 60% of requests by chance fails an object 8% of the time and passes each witness 92% of the time, which gives about one false verdict in 250 objects. Now all but the first try are single requests, and it takes eight rounds. For any share p, a round passes with at most p(1-p), so eight do with under 1 in 50,000.

## The other holes that the documents admit

| Hole | State |
|---|---|
| The chart's admin ports; `email_verified`; an old backup's links | Fixed |
| A missing `email_verified` passes | No fix: a provider need not send it. `--oidc-name-claim sub` avoids it |
| A link outlives its maker's removal at the provider | No fix without keeping a credential of that person's in the store |
| A relay that is cut off, or started by `start-empty`, honours a token revoked elsewhere | No fix: it cannot hear of it, and refusing all would darken its viewers at each cut |
| Two empty relays that know only each other start as a new cluster | No fix: nothing tells them from a new one |
| Relays of an earlier release open all recordings during an upgrade | No fix in this release |
| Any key that may write `steadycast.shared/` can forge a link | Possible, not done: grants could be signed with the cluster's secret, but the last release's unsigned links must open for 30 days more, and a change of the secret would end all links |
| With no `--state-dir` nothing can be revoked, and the history is still on disk | Possible, not done: the default folder could hold revocations, but every such cluster would then need an operator after some restarts |
| A deleted or broken key file revokes nothing | Kept: a blank file does, and a failed copy must not shut everybody out |
| A still from up to 1.4 s before a token | No fix: a token's `iat` is in whole seconds, and the rest is the 400 ms for which a live viewer is shown that frame too |
| A delayed picture from up to `--max-delay` before a token | No fix that keeps the picture: those frames reach the relay after the viewer was admitted, from a source that is that late. To withhold them would darken a healthy camera at each join, and a source of unknown delay shows the same |
| Made-up links keep new guests out | [Fixed](../../bugs/access/made-up-links-kept-guests-out.md) |
| Requests from 127.0.0.1 are believed | No fix without a setting: a proxy that names its client, and one that passes on a client's own header, send the same bytes. A local process can take the CPU without asking |
| The right to findings can fill the store | No fix without a quota: nothing is ever deleted, so any rate only delays that |
| A process of the gateway's user can take its ports; the cluster's secret gets certificates | No fix: that user can also stop the gateway and read its secrets, and a relay has the certificates' keys |
| A publisher keeps equal ranks off its camera | No fix: one of two equals must lose. Ranks say which |
| RTMP and SRT in clear | No fix here: the pilot's encoder chooses, and many have nothing else |
| KLV for all who may watch | Not done: it needs a new right |
| Secrets in cloud-init's user data | Not done: a rule that keeps services from the metadata server differs by cloud, which also serves DNS there, and could be tried on none |
| A revoked pilot's pieces, read with `recording --in` | No fix: whoever reads the store has the files, and no list of revocations |
| Silent connections and guesses at an agent or gateway; new connections to the media port; one token's cameras on a starved host | Not tried again |
| `govulncheck` | Not run: it needs its database's host |
