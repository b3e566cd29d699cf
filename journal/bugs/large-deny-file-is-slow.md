# A large deny file took 5 s to apply, and a third of a core while unchanged

**Found by** an independent tester of the operator's tools.

**Symptom.** With 1,000,000 domains (34 MB) a new entry reset its stream after 5.1 to 5.9 s, and the idle bridge used 38% of a core.

**Cause.** Each second the file was read, transcoded and copied. Each line built an IDNA profile and a `Replacer`. Each manifest parsed the file again, under the mutex that new node links need.

**Fix.** The poll only hashes the file. A line that is a plain lower-case ASCII name skips IDNA. The file is parsed once, outside the mutex, and the published entries are joined to the result.
Comparing its metadata would be cheaper, but misses a change that keeps the size and the time.

On two cores of a busy host the tester's case then took 2.2, 2.2 and 1.2 s, and 2.3% of a core. The poll's second still came before the parse, so the name is now also tested every 100 ms for another file, which `mv` gives it.
A change of the size or the time does not count there: it would read a half-written file ten times as often.

**Open.** The promise of a second has no limit on the size. On a busy host a million plain names take 0.3 s to parse, but a million with capitals 1.0 s and a million internationalized ones 1.5 s.
A file that is edited in place waits for the poll as before. Adding the extra second to the documents was rejected by an independent check, as a weaker promise.

**Test.** `TestUnchangedDenyFileIsNeitherCopiedNorParsedAgain`, `TestJoinedListHasTheEntriesOfBoth`, `FuzzPlainDomainIsParsedAsAnyOther`, `TestReplacedDenyFileIsParsedEarlyInItsSecond`.
`TestDenyFileOfAnySizeIsParsedWithinASecond` is expected to fail.
