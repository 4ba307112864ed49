# What integrators get: an OpenAPI file and an npm package

## The problem

In a trial, TypeScript rejected the element, and a client in any language but Go had to be written from prose.

## The OpenAPI file

Generating it from the handlers, with a framework, would have meant rewriting them all, and half of them speak SDP, MP4 or WebSockets. So it is written by hand, and three tests hold it:
to the router's patterns, to the fields of the types that answers are made of, and to a running cluster's requests and answers, with kin-openapi.
The file allows new fields, as clients should. The test forbids them before it validates.

The first draft, written from the guides and the types, was wrong twice, and the third test found both: a `GET` of a WHIP URL is 200 and not 204, and `revoked` is an object and not a list.
What can still slip is a field that is put into a map only under a setting that the test does not use, or a query parameter that it does not send.

## The package

The player starts two workers, and one of those fetches the module by its own address. A portal's bundler renames what the page's code names, and copies a worker without reading it, so the files as they are served cannot simply be packed.

| Option | |
|---|---|
| Types, and a loader that imports from a relay | The portal still cannot start while that relay is down |
| One file, with the module in base64 | 4.8 MB of script before anything is shown, and no progress bar |
| Three bundles and the module, all named by the page, which tells its workers | Chosen |

Only the package has that last part, so the relay's own pages load as before. It played from Vite 6 and webpack 5 builds in React 19, once each. The test renames the files as they do, and needs neither.

The served player dials the relay that it came from. Packed, that would have sent the token to whoever serves the portal's files. So the package has no default relay, and says so on the screen.
