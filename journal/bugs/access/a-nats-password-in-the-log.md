# A NATS password reached the log

Found by a tester of the operator's tools.

**How it showed.** A password with `/` or `%` in a `--nats` URL was printed whole at each start.

**Cause.** The URL parser's error quotes its input.

**Fix.** That error is replaced by one that says how to escape a password.

**Test.** `TestAnAddressThatMakesNoSenseIsNotQuotedWithItsPassword`.

**Cost,** by reading and not measured. The error no longer says which address is wrong.
