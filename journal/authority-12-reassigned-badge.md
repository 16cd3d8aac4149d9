# A badge that release 0.4.0 reassigned blocked every staff list (authority-12)

**Found by** the independent check of the fixes to sign-ins and retired codes (model-run), on node processes. The fix of [authority-8](authority-8-leading-zero-code.md) caused it.

**Symptom.** A list of 0.4.0 removed the person with 0222222 and gave 222222 to another. After the upgrade, 0222222 was refused, and so was each `venue staff` until the shorter code changed.

**Cause.** Listing versions tell whether two codes were listed together, and every entry of 0.4.0 has the version 0.

**Fix.** For such an entry, `StaffList` uses the index of the update that first listed its key, which it derives while applying the updates.

**Cost.** One integer in memory for each person. No format changes.

**Limit.** Updates of 0.4.0 do not mark where a list ends. If one list gave out the shorter code in one update and changed the longer one in a later update, the roster did hold both, and the refusal stays. A removal is not affected, because it precedes its list's entries.

**Test.** `UnversionedStaffListTest`. Two of its three tests fail without the fix.
