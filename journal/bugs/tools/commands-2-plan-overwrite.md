# commands-2: `plan` overwrites the user's roster

**Found by:** independent test of the operator's commands (model-run).

**Symptom.** A directory with the user's own map.svg lost its devices.csv, walls.csv and map.

**Cause.** Any map.svg counted as proof of an earlier plan.

**Fix.** `plan` records the hash of each file that it writes, and replaces only a file with such a hash.

**Tried first.** Recognizing the map by its title was considered and not built: it would still overwrite a planned roster that the user has edited.

**Cost.** It refuses the output directory of an earlier release, or of an interrupted run, until those files are deleted.

**Test.** `PlanCommandTest.replacesItsOwnOutputOnlyWhileThatIsUnchanged`.
