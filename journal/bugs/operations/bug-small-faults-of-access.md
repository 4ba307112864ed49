# Small faults of settings and commands

Found by independent tests, and a comparison with another YAML parser.

**How it showed.** `bus-routes: a,b` was dialled as one address. An empty item of a list was the text `null`, and a tab vanished from a value. `ReportsPerSecond` took any number. `token revoke` beside its key failed if the shell had a camera's token. `token keygen` did not sync the public key, and left half a pair after an error.

**Cause.** Each input was taken as it came.

**Fix.** One value for a list is parted at commas, as its flag is. The others are refused with a reason. A token from the environment that is refused gives way to the signing key. Both key files are synced, or neither is left.

**Tests.** `TestAListOnOneLineIsReadAsItsFlagIs`, `TestAMistakeNamesItsLineAndTheFix`, `TestAValueIsReadAsYAMLHasIt`, `TestAViewerThatWouldReportNeverOrWithoutEndIsRefused`, `TestACamerasTokenInTheShellDoesNotHideTheSigningKey`, `TestAKeyIsMadeWithItsPublicHalfOrNotAtAll`. No test shows the syncs.
