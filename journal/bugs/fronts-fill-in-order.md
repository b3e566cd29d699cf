# Fronts filled one after another while others were idle

**Found by** the run with 80,000 users and 18 fronts.

**Symptom.** Users started evenly, yet the first front had 12,100 descriptors and the last 8,300. After a loss of bridges the first six reached their connection limit in turn.
They refused 3,000 to 7,000 handshakes a second and ended healthy standbys, while nine fronts stayed idle.

**Cause.** Every client tried the fronts in the directory's order, so all second connections, hedges and moves went to the same few. By reading, all users of a real link would also have stayed at its first front, which leaves three of four unused.

**Fix.** With over four fronts each process sorts them by a keyed hash, after its last success. When it first learns of such a deployment, it moves to a random front of its link. That costs at most one handshake, once.

Relays in browsers had their own loop over the directory, so all 60,000 would have polled the first front, and moved to the second together. They now use the same hash. They are outside the censor's network, so they may start at any listed front.
With six fronts, nine Chromium relays polled five of them; before, six polled one.

**Options.** A random first front in every link needs no move, but a client cannot tell from a link how large the deployment is, and operators of two fronts have a main one and a backup.
A move to any front of the directory would show a censor the fronts of other links.

**What remains.** A surge of new users still starts at each link's first front, which defers them. A deployment with up to four fronts keeps its order.

**Tests.** `TestBrowserRelaysSpreadOverTheListedFrontsOfALargeDeployment`, `TestUsersOfAFailedFrontSpreadOverAllOthers`, `TestUsersOfOneLinkSpreadOverItsFronts` and `TestOrderOfFrontsOutlastsAChangeOfTheDirectory`.
