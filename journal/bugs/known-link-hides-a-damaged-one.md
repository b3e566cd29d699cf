# A known link hid a damaged one

**Found by** an independent test of the status page. 0.3.2 has it too.

**Symptom.** A message named the link in use and then its replacement, which was cut off. The page said that it already had this link, so the user stayed blocked.

**Cause.** `ParseLinks` dropped a candidate's error as soon as any link was valid.

**Fix.** It returns the error of a damaged link beside the valid ones. The page shows that error if none of them is new. A mention of the scheme in a sentence is no damaged link.

**Test.** `TestStatusPageSaysWhatHappenedToAPastedLink`.
