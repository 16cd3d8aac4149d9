# An added device got the wrong level

- **Found by** an independent test of the authority and its commands (model-run).
- **Symptom.** A device at 8 m was on level 0.
- **Cause.** Levels were numbered from one file's heights, and the roster stores no heights.
- **Fix.** `enroll` asks for a level if omitted devices could change the numbering.
- **Cost.** Such a file needs a level column.
- **Test.** `VenueCommandTest.infersNoLevelFromTheHeightsOfAPartialRoster`.
