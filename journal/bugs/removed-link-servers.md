# A removed operator's servers stayed on disk

**Found by** an independent test of privacy.

**Symptom.** `directory.bin`, `addresses.txt`, `last-front` and `stun-servers.txt` still named them.

**Cause.** `RemoveLink` deleted only the files in `links/`.

**Fix.** It deletes those too, and temporary files. The addresses of the remaining links' fronts stay, because they may be the only way past a poisoned DNS.

**Test.** `TestRemovedOperatorIsInNoFile`.
