# Keys for private media

## Problem

One venue key encrypted everything, so any enrolled device could listen to `supervisors` or decrypt a feed that it overheard. Membership must follow people
across pool handhelds, with command out of reach, and a removed member must not read what follows.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| The authority wraps a group key in the roster, as it does the venue key | Each sign-in, sign-out and suspension would need the authority key, and would grow the roster. |
| A group key wrapped under each person's code | A handheld that was once given the code reads the group for ever. |
| MLS | Members must agree on one order of changes, which a partitioned mesh cannot give. |
| **Each source makes its own key, and wraps it for each member** | 26 bytes for each member, once for each source and change of audience. No agreement is needed. |

The same mechanism serves groups, calls and video. Rosters of 0.3.0 have only Ed25519 keys, so those are mapped to X25519 and no device is enrolled again.

## Details that mattered

- **Push and pull.** A grant is sent when the button is pressed, and the floor's contention time covers its travel: over four hops the first spurt needed
  no request. A restarted member made one request and lost no frame. Both are simulated, on lossless links. Above 200 members nothing is pushed, which costs
  each viewer a round trip. The effect on join times in a whole venue was not measured.
- **Two devices can disagree on the roster.** A private talkgroup has another stream label, so a listener that is behind plays nothing instead of ciphertext.
  Video has a marker in each frame instead, because a restriction can begin in the middle of a feed.
- **A press keeps its label.** If the talkgroup becomes public while the button is held, the press ends. Otherwise the rest of the sentence would go out in the clear.
- **A call is named after its callee.** Every device always listens to its own channel, so a call needs no signalling. A shared `call-A-B` would have needed it.
  The page never redirects the talk button by itself, and pings the callee, because the floor is granted whether or not anybody listens.
- **GCM's 16-byte tag** adds about 27% to an 80-byte voice frame. A suite with a 4-byte tag would halve that, but private speech is a small part of the airtime.

## How it is tested

A test that only sees no frames at the forwarder's API would pass without encryption. `CapturedTraffic` instead opens every datagram with the forwarder's own
keys, tries every offset as a grant and then as a frame, and must succeed on a public spurt and on a call to the forwarder itself.

The browser test found one fault that the others missed: the footage path resolved a caller's talkgroup as a listener would, so every frame of a call drew a refusal.
