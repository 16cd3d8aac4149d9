# A badge that release 0.4.0 reassigned blocked every staff list (authority-12)

**Found by** the independent check of the fixes to sign-ins and retired codes (model-run), on node processes. The fix of [authority-8](authority-8-leading-zero-code.md) caused it.

**Symptom.** A list of 0.4.0 removed the person with 0222222 and gave 222222 to another. After the upgrade, 0222222 was refused, and so was each `venue staff` until the shorter code changed.

**Cause.** Listing versions tell whether two codes were listed together, and every entry of 0.4.0 has the version 0.

**Fix.** For such an entry, `StaffList` uses the index of the update that first listed its key, which it derives while applying the updates.

**Cost.** One integer in memory for each person. No format changes.

**Test.** `UnversionedStaffListTest`. Two of its three tests fail without the fix.

**Still open.** A list of 0.4.0 can span several updates. If it gave out the shorter code in one and changed the longer code in a later one, the longer code is still refused, and so is `venue staff` until the shorter code changes. A removal is not affected, because it precedes its list's entries. The expected failure is `findsNoKeyThatALaterUpdateOfTheSameListReplaced`.

**No fix exists.** Such an update has only an index and changes, and a list continues only after a full update. Two lists, of which the first ends with a full update, therefore give the same bytes. That venue did use both codes, and the retired one must be refused there. Treating every full update as continued would sign its owner in as another person, which is worse than a refusal that names its remedy.
