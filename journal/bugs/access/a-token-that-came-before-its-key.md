# A token that came before its key was never tried again

Found by a tester of the operator's tools, and by one of the clients.

**How it showed.** A script added a key and at once wrote new tokens. Every `--token-file` camera and recorder was refused once, and exited when the old key was removed, with a good token in its file.

**Cause.** A relay takes up a key within 2 s, and the commands look at their file each second. A refusal was taken as final.

**Fix.** The commands show a refused token again every 3 s. That must not harm a client whose new token really is bad, so no offer relies on it until a relay has taken it (`client/bearer.go`).
If the old token is denied first, the offer is made once more with the new.

**Cost.** A request to each session's relay every 3 s while the file holds a bad token.

**Tests.** `TestEachNewTokenInTheFileIsShownUntilItIsAnswered`, which used to ask that a refused token be shown only once, and now asks for exactly one try in 3 s and one line in the log.
`TestATokenThatCameBeforeItsKeyIsUsedOnceTheOldOneIsDenied` and `TestARefusedTokenIsNotTakenMerelyBecauseNoRelayCanBeAsked` fail without the fix too.
