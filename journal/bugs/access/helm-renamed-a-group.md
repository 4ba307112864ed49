# Helm renamed a group

**Found by** a review of [the fix for names in the file of groups](names-were-read-as-numbers.md). In `signIn.groups`, Helm made `7` of `007`, and `false` of `no`, so another group got those rights.

**Cause.** Helm parses the values before the chart sees them, and a template cannot tell what was written.

**Fix.** The chart refuses any name that Helm may have made: a number in its plain form, `true` or `false`. `signIn.groups` may be text, which reaches the relay as it was written.

**Test.** `TestAGroupWhoseNameLooksLikeANumberKeepsThatName` is no longer expected to fail, and tries eight more names and both good forms.

**Cost.** A group that is really named `1234` must be given in the form of text, even if it had quotes.
