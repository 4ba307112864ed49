# The last good copy was deleted or overwritten

**Found by:** an independent test of recording.

**How it showed.** `--record-keep` deleted what the store never had or had lost. A damaged copy of the right size passed for sound, and a damaged local piece replaced the store's.

**Cause.** Expiry never asked the store, and the rest asked only for a size.

**Fix.** With a store only the uploader deletes, just after it has read the piece back. A damaged piece is put only where there is none, with `If-None-Match`.

**Tests.** `TestTheLastSoundCopyIsNeverDeletedOrReplaced`, `TestUploadMendsACopyThatHasTheRightSize`.

**Cost.** Each piece is downloaded once. An ETag would be cheaper, but a store keeps it beside the bytes, so it outlives their damage.
