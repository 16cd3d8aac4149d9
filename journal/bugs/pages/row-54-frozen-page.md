# Roll call showed a frozen page as open

- **Found by** reading the browsers' documentation, and shown by the reproduction on node processes (`frozen-page`), which freezes the page through Chromium's DevTools protocol.
- **Symptom.** 25 s after the freeze, roll call still had `page_open`, although the page could sound nothing.
- **Cause.** The browser keeps a frozen page's WebSocket open.
- **Fix.** The page closes it at the `freeze` event, and reconnects when it runs again. A frozen page still sounds nothing. No real phone was tested, and a browser that stops without that event is not covered.
- **Test.** `PageContinuityTest.shouldNotCountAFrozenPageAsOpen`.
