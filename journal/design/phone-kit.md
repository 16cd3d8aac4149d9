# A phone as a node's display

## Problem

A browser gives the camera, the microphone and WebCodecs only to a secure context. The node served plain HTTP on loopback, so a phone could not be its display.

## Options

Only the chosen ones were built, so the others have no numbers. No real phone was available.

| Question | Chosen | Rejected |
|---|---|---|
| The name in the certificate | An IP address for each device. It needs no DNS on the link. | One address for all devices: a stolen device's key would then pose as any other. |
| Who assigns addresses | The device, as DHCP server on USB or its own hotspot | The phone's own tethering or hotspot, which picks a subnet that no certificate can name in advance. |
| The root | A P-256 key of its own, name-constrained to the devices' subnet | The venue's Ed25519 key, whose certificates browsers do not accept. An unconstrained root would let the venue pose as any web site. |
| The phone's token | Its own, stored as a hash, and valid only over HTTPS | `api_token`: unpairing would then break the device's local clients. |

## What went wrong

- A node without its `phone.pem` first refused to start. Under systemd it restarted in a loop between two documented installation steps, and was off the mesh meanwhile. It now logs and retries.
- Binding to the phone link's address does not keep the mesh out, because Linux accepts a packet for a local address on any interface. The listener also checks the peer's subnet.
- Roll call showed only the page's battery, which in a kit is the phone's. The radio could run empty unseen, so `battery_file` adds its own. It is not detected
  automatically, because a power supply in sysfs can be a peripheral's, and a board's gauge may have no kernel driver.
