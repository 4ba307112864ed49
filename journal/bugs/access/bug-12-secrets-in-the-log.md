# Bug 12: passwords and stream keys reached the log

Found by the review of the camera's side.

**How it showed.** `rtsp://admin:my hunter2@…` was logged whole, and a passphrase or key with `@` as `srt://hunter2`.

**The cause.** One regular expression guessed where a URL ended and where its host began. Nor did it know a secret outside a URL, as when a server quotes a key or a resolver a "host".

**The fix.** `camera/address.go` cuts a URL as ffmpeg does. The host is shown only if it cannot be part of a password. Every error of the source, ffmpeg's words included,
loses each word that is from the rest of the URL: as given, decoded, in another case, or cut short. A source that is no file is no longer quoted, nor is a refused argument of `steadycast camera` that may be a piece of a URL.

**The cost.** A harmless word that is also in the URL's path, such as `live`, is logged as `...`. A URL with `@` after its host is logged as its scheme alone.

**The tests.** `TestNoPartOfASecretIsLogged` and `TestFFmpegsOwnWordsHoldNoSecret` fail without the fix. Also `TestWhatIsNoSecretIsStillLogged` and `TestACommandLineThatIsRefusedIsNotQuotedWithItsPassword`.

**A sibling.** An RTSP redirect's URL may have secrets of its own, and `?key=my hunter2` was logged as `hunter2`. Each connection's errors now lose the words of the URL that it was made to.
`TestARedirectsSecretsAreNotLoggedEither` fails without that.

**What is left.** The URL is in the arguments of the agent and of ffmpeg, where other users of the machine can read it.
