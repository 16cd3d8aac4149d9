package org.guardmesh.core.service.alert.order;

import org.guardmesh.core.crypto.Identity;

/**
 * Who confirms an order: a person, on whichever device, or else a device on which nobody is signed
 * in.
 *
 * @param deviceId 0 for a person
 * @param staffId empty for a device
 */
record Recipient(int deviceId, String staffId) {
  static Recipient of(int deviceId, Identity holder) {
    return holder.staffId().isEmpty()
        ? new Recipient(deviceId, "")
        : new Recipient(0, holder.staffId());
  }
}
