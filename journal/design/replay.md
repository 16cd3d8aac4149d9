# Replay of the last transmissions

## The problem

After a 3 s call from command, a handheld had no history and no mark. A guard in a roaring stand could only ask for a repeat, which takes the floor and the airtime again.
Replay must not weaken two promises: speech that sounds live is under 400 ms old, and private speech reaches only its audience.

## Where the speech is kept

Only the chosen option was built. The others failed on the cases in the table.

| Option | Reload | Page closed | Handover | API clients |
|---|---|---|---|---|
| The page's memory | Lost | Not heard | Each page enforces it | None |
| The browser's IndexedDB | Kept | Not heard | Speech stays on a phone's disk, and a closed page misses the sign-out | None |
| The node's disk | Kept | Kept | Needs an erasure that survives a full disk and a crash | Yes |
| **The node's memory** | Kept | Kept | Erased in the same call that changes the holder | Yes |

A restart of the node loses the history. The recorder has the durable copy. The history costs no airtime, and the simulator does not create it.
Fetching a missed transmission from a neighbor was not built: it would add a transfer class that competes in exactly the crises in which speech is missed.

## Decisions

| Question | Choice | Why |
|---|---|---|
| What is one transmission? | One source and talkgroup, until a gap of 1 s | Sessions see frames, not floor claims, and a release can be lost. |
| More than ten talkers at once | Open transmissions have their own table of 32 | A wall plays 16 emergency channels. In one list of ten, each frame would evict another talker, and leave ten entries of one frame. |
| A long transmission | Split at 62 s or 256 KiB | A cut would lose its start or its end. A full press of 60 s at 32 kbps takes 252,000 bytes. |
| Memory | Frames are packed in one buffer for each transmission | At most 10.5 MiB, with 42 talkers of a minute each. Ten calls of 5 s take 320 KiB. |
| A recorder | Keeps only the selected talkgroups | It receives every talker, most of whom its operator never heard. |
| A talkgroup that becomes public | Frames captured before a roster change are skipped | A private frame can wait for its key, and be delivered after the change. It costs at most 400 ms of speech. |
| A talker who is suspended later | Kept | If a radio is taken from a guard, their last words are what command needs. |
| Delivery | JSON over HTTP, never binary voice frames | No existing client can play it as live, and a reply of 400 kB does not delay the WebSocket. |
| Live speech | Pauses the replay, which resumes with its cue | Ducking mixes an old instruction with a new one. Stopping would make a replay on a busy talkgroup start over each time. |

On a wall that always has a talker, a replay waits until the operator deselects the busy talkgroups, and open emergency microphones cannot be deselected.
