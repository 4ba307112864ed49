# A reload lost a finding, with no word

**Found by** an independent test of the pages.

**How it showed.** With the store stopped, a finding that was entered in full screen closed its dialog as on success. Nothing showed for 30 s, and a reload lost it. With a healthy store, Enter and an immediate reload lost it three times of three.
Sign out with such a finding deleted the sign-in first, and then asked about leaving once a second.

**Cause.** A finding lived only in the page's memory. Its status was in a card that full screen hides. A sign-out ended in `location.reload()`, which the person could refuse.

**Fix.** `inspect/outbox.js` keeps a finding in IndexedDB, under its author's name and with no token. The frame is written while the note is typed, so Enter has one small record to commit. The sharp still replaces the frame when it comes.
A finding's ID is a hash of its contents, so the frame is *settled* in a transaction before it is first sent, and every later page sends those same bytes. A Web Lock keeps a second tab from settling for the frame as shown while the first still fetches the sharp one.
"Not saved yet" stands over the picture from Enter until the store has it. The browser asks before it leaves an open dialog. A sign-out asks once, before it changes anything, and other tabs then follow without asking.

**Tests.** `TestAnEnteredFindingOutlastsItsPageAndIsSentOnceByItsOwnAuthor` and `TestASignOutAsksFirstAndHoldsAtEveryAddressThoughOneWasDown`.

**Cost.** Each marked frame is encoded twice, as shown and sharp. An unsaved finding lies unencrypted in the browser's profile, and is sent only from the address at which it was entered.
