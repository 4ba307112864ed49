# A guest who was revoked by name came back

**Found by** an independent test. The link worked again when its span began.

**Cause.** The Pass's `Issued` moved to the span's start, for the bound on stills, and a name's revocation goes by that.

**Fix.** `Issued` stays when the link was made, and stills go by `Link.LiveFrom`. The maker's list judges by the same Pass.

**Test.** `TestAGuestWhoIsRevokedByNameStaysSoWhenTheSpanBegins`.

**Cost.** None.
