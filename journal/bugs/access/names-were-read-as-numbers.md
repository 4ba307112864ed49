# Names in the file of groups were read as numbers

**Found by** two independent tests. `watch: [0012]` opened the camera `10`, and `007:` made operators of the group `7`. All after a second `---` was dropped in silence.

**Cause.** The YAML library read a number, and printed it again as text.

**Fix.** `yamltext.Documents` turns every number, and every key or item that looks like `true` or `null`, into a text before it is parsed. The file of groups and `--config` both use it. Every document counts, and a group that two have is refused. At first a `%YAML` line was refused too, as an independent test found; it is passed over.

**Test.** `TestEveryNameInTheFileOfGroupsIsTheTextThatWasWritten`, `TestEveryDocumentOfTheFileOfGroupsCounts`.

**Cost.** None.
