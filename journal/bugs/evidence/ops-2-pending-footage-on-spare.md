# ops-2: An export had no row for the author's footage on a spare

- **Found by:** The independent check of the operator's tools (model-run), on node processes, case `spare-pending`.
- **Symptom:** A guard took a spare while the recorder was down. While its upload lasted, the export lacked all 118 frames and said "Pending: 0".
- **Cause:** An incident followed its author only to devices on which the recorder had seen them in the period. A backlog names no holder.
- **Fix:** A device's pending clips get a row if the author is named on it at that time or later, or if the device was out of contact or the recorder had a gap.
- **Cost:** Such rows can be of other guards' clips, whose upload then gets priority. A spare that has not reported since the recorder's restart has only the recorder's `gap` row, until its next offer.
- **Test:** `SpareFootageTest`.
