# Search mixed up lettered gates

- **Found by** the independent test of the pages, in Chromium against node processes.
- **Symptom.** `Gate A` found every gate, and an emoji found everything.
- **Cause.** A single letter was a term that matched anywhere, and symbols were dropped.
- **Fix.** A single letter belongs to the preceding word, a hyphenated compound is one term, and so is a symbol. Cost: a second word needs two letters to match as a prefix.
- **Test.** `search.test.js`, `WallDispatchTest.shouldSearchLetteredGatesAndListTheLowestBatteryFirst`.
