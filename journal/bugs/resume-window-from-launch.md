# A session broke seconds after its first byte

**Found by** a run at full size, in seven streams.

**Symptom.** A client that needed 55 to 62 s for its first path carried bytes, and broke 2 to 10 s later for lack of a path.

**Cause.** The client creates its session before it has a path, and the resume window counted from then until a path was confirmed. The first path carries
data a round trip before its confirmation. If it was lost or suspect in between, only the rest of the old window was left.

**Fix.** Until the first confirmation, both endpoints count from when their first path was added.

**Test.** `TestResumeWindowStartsWithTheFirstPath`.
