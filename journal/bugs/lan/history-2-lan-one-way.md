# A screen that stopped receiving on the LAN got no media

- **Found by:** The independent check of a recorded load (model-run), case `lan-one-way`.
- **Symptom:** 0 of 198 video frames, and no speech.
- **Cause:** The other screen still heard it, and so announced nothing.
- **Fix:** An announcement lists the screens that its origin hears, and an omitted one answers. All screens leave push if one does, because a camera obeys the last demand.
- **Cost:** About one byte for each screen in an announcement.
- **Test:** `SplitCommandMediaTest.shouldServeScreensWhoseLanWorksOneWay`.
