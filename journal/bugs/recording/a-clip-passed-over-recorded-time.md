# A clip passed over recorded time in silence

**Found by:** a review of clips, as a lead.

**How it showed.** If a piece was missing and the next had no keyframe, `clip` left that out, listed it nowhere and exited 0. If the size changed after it, all later video was refused too.

**Cause.** The command printed only the list's holes, and the plan began with a piece that nothing could be shown of.

**Fix.** The plan leaves out such pieces, and counts them as a hole. The command saves the rest, names the time that is in no file, and exits with 1. It lists holes after a failure too, if it has saved anything.

**Tests.** `TestAClipUsesNoPieceThatIsBuiltOnAMissingOne`, `TestAClipNamesWhatIsRecordedButInNoFile`.

**Cost.** None.
