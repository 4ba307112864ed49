# Folded or anchored YAML was misread

Found by an independent test of bad input.

**How it showed.** `state-dir: >-` made a directory called `>-`, and so an empty list of revocations.

**Cause.** A node's first token was taken for its value.

**Fix.** Blocks, anchors, aliases and the standard tags are resolved. Other tags, line breaks and settings given twice are refused with their line.

**Tests.** `TestAValueIsReadAsYAMLHasIt`.
