# Signing out

A browser keeps a sign-in apart for each relay's address, and the pages move people between addresses when a relay dies. [A sign-out at one address](../../bugs/access/a-sign-out-held-at-one-address.md) left the others, and the provider's own session, as they were.

Only the last option was built. The others were rejected by reading the code and the standards, so they have no numbers.

| Option | Why not |
|---|---|
| Visit every address in a hidden frame | A relay that is down serves no frame, and that relay is the reason why the person moved |
| The provider's `end_session_endpoint` | It needs a further address registered, and ends the firm's other applications too. Refresh tokens with `offline_access` outlive it, and another address holds one |
| Always `prompt=login` | Every failover to another address would ask for a password, and the stored sign-in at the first address would remain |
| Revoke the sign-in's ID, as an operator can | This was the first plan. A link is revoked with the sign-in that made it, so every guest would be thrown out. And a few hundred people who sign out daily would fill the operator's 10,000 places in two months |
| End every sign-in of that name | A pilot who signs out on a laptop would stop the camera of their phone |
| **A new kind of revocation, by name and `auth_time`** | Chosen. All the addresses of one browser get the same `auth_time` from the provider, and another device gets its own. The latest 8,000 are kept beside the operator's, and links ignore them |

One browser can have two values of `auth_time`, if the provider asks for a password again at the second address. So a link between the pages carries the times of its sign-ins, which are no secret, and a sign-out names up to eight earlier ones.
What remains is a person who gave a password at two addresses, and signs out at one that no link from the other has led to. Relays cannot tell that from two devices.

A token that has expired may still sign out, since the provider may be down at that moment and back later. A sign-in that has ended cannot end others.

## What a list drops, and what no relay hears

These too were chosen by reading.

| For a sign-out that must be dropped | Why not |
|---|---|
| One date, before which every sign-in has ended | One person's 900 requests, of nine sign-outs each, would sign the whole firm out |
| One date for each name | A firm can have more people than the list has places |
| **One date for each of 1,024 cohorts of names** | Chosen. It is bounded, merges by the later date, and a flood ends only the sign-ins that are older than a dropped one of their own cohort |

| For an address that has not heard | Why not |
|---|---|
| The provider's `sid` alone | `oidc-provider` sends none by default, and a cut-off relay still knows nothing |
| A password whenever a member is silent | That is every failover to another address |
| A cookie with the ended sign-ins' times | It tells every site of the domain when people signed in, and still lacks a second password's time |
| **A cookie with a random name for the last sign-out** | Chosen. Each stored sign-in remembers which it followed |
