# archive-1: An export had no row for a spare that was out of contact

- **Found by:** The independent check of the fixes to exports and reports (model-run), on node processes, case `silent-spare` (ROUTINE=1, or DOWN_S=345).
- **Symptom:** A guard filmed on a spare out of contact. The export lacked every frame and had no `pending` row for the spare, after a routine alert, or after an emergency in a recorder's downtime of over 5 minutes.
- **Cause:** Only an emergency warned of silent devices, and a silence counted from the last report that the recorder had received.
- **Fix:** Every alert of a signed-in author warns of them. A device that was in contact when a recorder's gap began counts until the gap's end.
- **Cost:** A routine alert's export can have rows for other guards' devices, as an emergency's does. A spare that was never heard, or fell silent over 5 minutes before the period, still has no row: nothing tells it from an unused device.
- **Test:** `SilentDeviceTest`.
