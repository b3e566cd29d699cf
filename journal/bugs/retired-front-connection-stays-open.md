# A retired connection to a front stayed open

**Found by** `TestSlowFrontsCauseFewHandshakesAndLeaveTwoConnections`, which saw a third connection in about 5% of its runs.

**Cause.** The third one was a front's replaced HTTP/2 connection, with no stream. It had not been idle when it was retired, and nothing closed it later.
The likely reason is that the library counts a canceled stream as active until a PING confirms its reset.

**Fix.** The check for surplus connections, which follows every dial, retires replaced connections again. The test then passed 955 of 955 runs.
