# Signing in, with nothing of it on a relay

## The problem

Tried as a firm would, the pages said "paste your token". An ID token from an issuer got 401, since its `aud` was not ours, and its groups meant nothing.
`iss` could not be checked. A token that ended in flight stopped the picture with no warning.

## Who talks to the provider

| Option | For | Against |
|---|---|---|
| A relay redeems the code, and makes a token of ours | one kind of token | every relay holds a key that makes tokens |
| A relay redeems codes and refresh tokens, and hands the page the ID token | works with a client secret, and needs no CORS | relays see refresh tokens, which make tokens for weeks. A relay that dies between the provider's answer and its own loses a rotated refresh token, and the provider takes the retry for theft |
| **The page is a public client with PKCE** | relays hold and keep nothing, so any can serve any step | the provider must allow the pages' origins. The refresh token is in `localStorage` |

Only the last was built; the others were ruled out by argument, and have no figures. The pages are served as they are written, with no bundler, so the page's half is ours: two requests and three comparisons.
Signatures and claims are checked by golang-jwt and go-jose, as for other tokens.

## What would have gone wrong

- **A renewal would have undone a revocation.** A name's revocation covers tokens by their `iat`, and each renewal has a new one. A sign-in is therefore dated by `auth_time`, which no renewal changes.
  Its ID is a hash of issuer, subject and `auth_time`, so revoking one token, or one that came from a clock that is ahead, covers its renewals too.
- **A fallback from `email` to `sub`** would have let a revoked person come back under the other name, since a public client chooses its own scopes. There is none.
- **One span for a person** would have let a group with all the past of the turbines open all the past of another group's cameras. Each group's span is kept with its cameras.
- **Two tabs with one refresh token** end the sign-in at a provider that rotates. Tabs renew under a Web Lock, and a page at another address gets a sign-in of its own.
- **A 401 for a key that is newer than the last reading** would end a picture for good. The relay reads the keys again first, and answers 503 if it cannot.
- **No refresh token.** `oidc-provider` follows Core §11, and drops `offline_access` without `prompt=consent`. Sending that every time would show a consent page at every sign-in, so the page sends it only when the first answer has no refresh token.

## What it costs

A page with a pasted token loads no new file, and its scripts grew by 1.6 kB as sent. A page that is signed in loads `session.js` (2.3 kB) before its picture, from the cache after the first sign-in, and the rest after its first frame.
With tokens of 12 s, three relays and two of them killed, a picture was never refused (`TestASignInAndItsRenewalsOutliveRelaysAndNeverStopThePicture`).
With tokens of 6 s, 12 renewals in 35 s left one session with all 1,050 of its frames, and no gap over 72 ms. That is one run, on loopback.

## A wrong guess

Hiding the notice was taken to be enough once a late renewal had come. But its form, though hidden, kept the rest of the page hidden too, so a provider that was out of reach for a token's life left a blank page. The test now has that case.

## Not solved

An address with one relay behind it cannot serve the way back from the provider once that relay is dead. A service worker could; a cached page is not sure to be used for a navigation from another site.
