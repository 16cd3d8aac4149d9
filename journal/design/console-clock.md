# One clock for the console

## The problem

The pages read clocks or set timers directly in 37 files. A rule that depends on time could therefore be tested only in a browser, which waits for
the outcome on the wall clock, and cannot check the limit itself. Unit tests patched `Date`, `performance` and `Worker`, each in its own way.

## Options

| Option | Result |
|---|---|
| Node's `mock.timers` | In Node 20 it leaves `performance.now()` and the timer worker alone, so a test had two clocks that disagreed. |
| A clock in every constructor | Not built. Helpers such as `formatTime` and `throttleRender` would pass it through most signatures of both pages. |
| **One module, `api/clock.js`, with `setClock`** | Chosen. ESLint refuses any other access. The virtual clock can step its wall time alone, as a suspend does. |

There are two kinds of timeout. The usual one also runs in a worker, because a hidden tab's timers are throttled. Timeouts that are set for every
frame do not, since twelve tiles would post 360 messages a second. Five intervals that were throttled, such as the outbox's retry, now are not.

`page-time.test.js` asserts the limits to the millisecond. The browser tests that jump the page's clock stay, because they also cover the rendering.
