# The terminal refused a wrapped link that a URL followed

**Found by** an independent test of privacy.

**Symptom.** "link must start with pathfrost://".

**Cause.** A line with "://" discarded the lines before it.

**Fix.** Lines are joined until the input pauses, and the parser picks the link.

**Test.** `TestPastedText`.
