# A direct route with a stray mark counted as in use, and never matched

**Found by** an independent tester of the pages.

**Symptom.** The page accepted `bank.example،`, `«bank.example»`, `“bank.example”`, `•bank.example` and `-bank.example`. None covered the bank.

**Cause.** Only ASCII quotes and commas were removed. The IDNA profile encoded the other marks as part of the name, and admits a leading hyphen, which some real hosts have.

**Fix.** Quotes, separators and bullets of other scripts are removed. Any other symbol, or a leading hyphen, makes the page refuse the line. Refusing it in a file too was rejected: a list that 0.4.0 saved must open. It gets a warning.

**Cost.** A saved line such as `«bank.example»` now applies. A name that starts with a hyphen is written with `*.`, and one with an emoji in its `xn--` form.

**Test.** `TestMarkAroundANameIsRemovedOrReported`.
