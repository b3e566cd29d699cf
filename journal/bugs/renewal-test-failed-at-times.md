# A test of certificate renewal failed at times, in two ways

**Found by** repeating every test under CPU load.

**Symptom.** `TestOverdueRenewalIsOrderedAndItsErrorLogged` failed 40 of 4,800 runs. The test was wrong in both cases.

| Runs | Cause | Fix |
|---|---|---|
| 35 | autocert's own renewal cannot be stopped, and saved an account key while the test's directory was being removed | The cache's storage is in memory |
| 5 | The test searched the log for `404`, which a timestamp's milliseconds also match | It searches for `404 page not found` |

It then passed 4,800 of 4,800 runs.

**Failed attempt.** With an account key saved beforehand, 24 of 4,800 runs failed: a late renewal found the key deleted, and saved another.

**Elsewhere.** `TestNodeWithoutACertificateAsksForNoRelays` had the first cause, in 4 of 2,699 runs. It now also waits for the order's first request,
which follows the save. It then passed 2,400 of 2,400 runs.
