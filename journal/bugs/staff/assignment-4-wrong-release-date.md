# A release with a wrong date gave a move to the wrong guard (assignment-4)

**Found by:** `AssignmentModelTest` on 2,000 seeds (308, 416, 482, 622, 746 and 1259).

**Symptom.** A guard went to a spare. The old handheld then had the guard's move although nobody held it, or lost a move of its own.

**Cause.** A release's end decides whether a move of the device was for its holder. That end was wrong in three ways:

- A spare with an old date corrected its sign-in, but not the release.
- A guard took two spares, and only the second had released the sign-in.
- A sign-in was repeated, and the release had the repetition's date.

**Fix.** The end is the date since which the person has held their next device. A spare signs its releases again with its sign-in, and lowers an end that is later than its own sign-in.

**Wrong guess.** I first gave the corrected release the version of the other device's sign-in. That can be the person's later one, which then ended (seeds 135, 150 and 921). It follows the release that it replaces instead.

**Cost.** One more flooded release for each corrected sign-in that had released another.

**Test.** `AssignmentModelTest.endsAReleasedSignInAtTheDateOfThePersonsNextOne`.
