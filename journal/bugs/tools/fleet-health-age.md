# `fleet` failed a healthy device that was in contact

- **Found by** a review of the fix of commands-4 (model-run), and confirmed in virtual time.
- **Symptom.** Ten hops from command, with radio outages of 15 s, a guard stayed in contact while its health became over 66 s old: `awaiting_health`.
- **Cause.** Health had gaps of up to 59.4 s, which left 6.6 s for a path that contact allows 30 s.
- **Fix.** Health goes in two of seven reports, not of ten. A report follows it by at most 33 s, so a device in contact has health under 63 s old unless
  a report is lost. Raising the limit was rejected: it would bring back commands-4.
- **Cost.** 43% more health fields, about 10 bytes a minute from each device.
- **Test.** `PresenceServiceTest.shouldKeepTheHealthOfADeviceInContactRecentDespiteShortOutages`.
