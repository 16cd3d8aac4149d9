# One rejected clip blocked all uploads

- **Found by:** The independent test of enrollment (model-run), case `footage-of-earlier-id`.
- **Symptom:** Nothing was uploaded in 75 s on an idle link.
- **Cause:** The recorder rejected a clip silently, and the source offered it again for good.
- **Fix:** The recorder sends a rejection. The source keeps the clip, and offers it last, every 10 minutes.
- **Cost:** One new message.
- **Test:** `FootageRetentionTest.rejectedClipIsKeptAndBlocksNoOther`.
