# The status page said false things

**Found by** an independent test, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| "Already has this link" for a message with the blocked link and then another operator's | The parser returned only the first operator's link | The page takes the first link that it lacks |
| "That did not work" beside "Connected" on a full disk | A failed save was an error of the request, and nothing repeated it | The status says that the link is unsaved, until a retry succeeds |
| A passed check and "The link is saved" stayed through a later block | An idle client has no state that contradicts them | A check shows its time, and the notice ends after 20 s |
| With the bridges down, the heading changed every 10 s, and the check advised another network | Each attempt clears the problem. The check's four attempts ended before the brokers had noticed, about 5 s after the stop | A problem stays until another has lasted 5 s. The attempts are 3 s apart |
| "Cut off" and "a character is missing" were swapped | Any 0, 1, 8 or 9 counted as a mistyped letter, and any short link as cut | A digit counts only inside the link. A link that lacks one character is cut only if a last one completes it |
| "There is no link" after a double click; no result after a change of the link during a check | The first click had emptied the field; the result was discarded | The second click is ignored; the check starts again |
| The QR code opened off screen | | It is scrolled into view |

**Cost.** The page shows a failure 5 s later, and a failing check takes up to 9 s longer.

**Test.** `TestStatusPageSaysWhatHappenedToAPastedLink`, `TestStatusPageDatesItsResultsAndKeepsThemTrue`, `TestStatusPageNamesOneCauseWhileOnlyTheBridgesAreDown`, `TestParseLinkTellsACutFromAMissingCharacter`.
