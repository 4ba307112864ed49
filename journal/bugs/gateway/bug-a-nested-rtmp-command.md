# One nested command ended a gateway

Found by a review of the design.

**How it showed.** A pilot sent 10 MB of objects within objects, and the stack overflowed.

**Cause.** The AMF library recurses without a limit, and nothing recovers from a full stack.

**Fix.** A command of over 16 KB is passed over before the library sees it, before and after the key is checked.

**Tests.** `TestACommandOfNestedObjectsEndsNoProcess`.
