# A newer link hid the fronts that worked

**Found by** independent testers of the operator's tools and of the clients, each 2 of 2, with over four fronts.

**Symptom.** A client that had learned eight fronts was started with a newer link, whose four were blocked, and never connected again. A new user who had tried a blocked link
could not use an older one whose fronts worked, and was told to get a fresh link.

**Cause.** The newest link replaced all other knowledge, which was right while a link held every front.

**Fix.** Until a complete directory as new as the newest link is known, the fronts, signed addresses, DoH servers and gateway zones of the saved directory and of the operator's other links
follow that link's. Its broker key and its minimum version still hold. An older link that adds a front is saved too.

**Test.** `TestKnownFrontsStayBehindANewerLinkUntilADirectoryArrives`, `TestOlderLinkAddsItsFrontsToANewerOneThatHasNotWorked`. `TestStoreTakesTheFrontsOfFurtherLinksUntilItHasADirectory` had required that an older link adds nothing.

**Cost.** A link alone no longer withdraws a front: a client may dial a removed front until the directory arrives.
