# A posted name hid KLV's value

**Found by** an independent test of the clients. With `heading_deg` both posted and in KLV, a frame's JSON had the name twice, and parsers dropped the drone's. A post could also slip an array past the check, by giving its name again.

**Cause.** The two texts were joined as they were. The check read a map, which has only a name's last value.

**Fix.** KLV's gets `klv_` before its name, so readers find under the plain name what they did before. The check reads every value.

**Tests.** `TestAPostedNameHidesNoValueOfKLV` and `TestABadPostIsToldWhyAndChangesNothing`.
