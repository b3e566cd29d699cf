# Returning volunteers ran cached scripts with a new core

**Found by** an independent test of the relays.

**Symptom.** After the site was exported again to a file server that sends no `Cache-Control`, a returning volunteer's page crashed and
reloaded every 30 s, for as long as the browser's cache was fresh: three days for an export that was a month old.

**Cause.** The loader revalidates the core, and a reload revalidates the HTML, but the scripts had the same URLs in every version.
The new core needed an option that the old scripts did not pass.

**Fix.** The export adds `?v=` and a hash of the site to the URL of every script and style sheet. `pathfrost web --listen` sends `no-cache` and needs none.

**Cost.** An older page whose HTML is cached too still crashes once, and works after its own reload 30 s later. Today's page
restarts a crashed core without a reload, so a later core must accept the options of today's scripts.

**Test.** `TestExportsOfTwoCoresShareNoScriptURL`.
