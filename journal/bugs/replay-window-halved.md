# Shadowsocks remembered half as many connections as stated

**Found by** an independent tester of leaks.

**Symptom.** After 33,500 other connections, a recorded request reached the origin again (2 of 2). The stated window is 65,536.

**Cause.** The salts of responses, which are kept against reflection, shared the table.

**Fix.** They have their own. Doubling one table would not do for UDP, where one request can have many responses.

**Cost.** Up to 65,536 more entries each for TCP and UDP.

**Test.** `TestResponsesDoNotShortenTheReplayWindow`.
