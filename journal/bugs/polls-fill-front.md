# Held polls took all requests or connections of a front

**Found by** an independent test of brokers and fronts.

**Symptom.** An idle front with more relays than `max_requests` refused every resume, and a stream broke. At `max_connections`, no client could connect.

**Cause.** Clients had a ceiling and no reserve, and a poll that ends is replaced at once.

**Fix.** Relays may have seven eighths of the requests and of the connections, and a refused one loses its connection when those run short. New sessions leave a sixteenth of the requests to resumes.

**Cost.** A front holds an eighth fewer polls.

**Test.** `TestHeldPollsLeaveRoomForClients`.
