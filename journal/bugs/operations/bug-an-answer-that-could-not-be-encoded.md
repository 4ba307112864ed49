# An answer that could not be encoded was an empty success

Found by the developers, in a search for encoding errors that are dropped.

**How it showed.** In a test only: a date past the year 9999 in an API's answer gave 200 with no body. No input is known that still brings one there.

**Cause.** The status was written first, and the encoder's error was dropped.

**Fix.** The answer is encoded first, and a failure is a 500 that says why.

**Test.** `TestAnAnswerThatCannotBeEncodedIsAnErrorAndNotAnEmptySuccess`.
