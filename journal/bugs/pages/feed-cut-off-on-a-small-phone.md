# A feed's Close button was out of view on a small phone

**Symptom.** With an order and a nearby emergency above it, the feed's Close button was cut off.

**Cause.** The nearby row had grown: it gained the alert's text and a second button, and its lines wrap.

**Fix.** Up to a height of 700 px, the row has two lines while a feed is open.

**Test.** `AttentionTest.shouldShowAFeedWithItsCaptionBesideAnOrderOnASmallPhone`, which is outside the gate and so had not run.
